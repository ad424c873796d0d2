package io.seglog.client.admin;

import io.seglog.protocol.message.TopicSummary;
import java.util.List;

/** Topics in name order. Topics of the shards in {@code unavailableShardIds} may be missing. */
public record TopicListing(List<TopicSummary> topics, List<Integer> unavailableShardIds) {}
