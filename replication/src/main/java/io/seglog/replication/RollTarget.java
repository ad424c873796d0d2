package io.seglog.replication;

import java.util.List;

/**
 * Where a planned roll should put a range. A broker that takes no segments is ignored.
 *
 * @param followerIds followers of the successor if the leader stays; empty to let placement choose
 */
public record RollTarget(int leaderId, List<Integer> followerIds) {}
