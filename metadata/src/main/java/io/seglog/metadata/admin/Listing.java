package io.seglog.metadata.admin;

import java.util.List;

/**
 * The merged listing of all shards.
 *
 * @param hasMore whether the limit cut off further items
 * @param unavailableShardIds the shards whose items may be missing, in id order
 */
public record Listing<T>(List<T> items, boolean hasMore, List<Integer> unavailableShardIds) {}
