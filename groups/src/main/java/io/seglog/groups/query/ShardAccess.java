package io.seglog.groups.query;

import io.seglog.metadata.MetadataService;
import io.seglog.metadata.admin.Listing;
import io.seglog.metadata.admin.TopicAdmin;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.GroupTopicSummary;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How the group services reach the shards. */
public record ShardAccess(
    Environment environment,
    MetadataService metadata,
    TopicAdmin topicAdmin,
    MemoryBudget requestMemory) {
  /** Longer than an election, and short enough that a dead shard delays a mixed request little. */
  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The number of (group, topic) entries that one listing reads. */
  static final int MAX_LISTED_ENTRY_COUNT = 50_000;

  /** Lists the offset entries of {@code group}, or of all groups if it is empty. */
  public void listEntries(String group, Consumer<Result<Listing<GroupTopicSummary>>> callback) {
    topicAdmin.listGroupTopics(group, MAX_LISTED_ENTRY_COUNT, TIMEOUT_NANOS, callback);
  }

  /** Lists the offset entries of {@code group}, and fails if any may be missing. */
  public void listAllEntries(String group, Consumer<Result<List<GroupTopicSummary>>> callback) {
    listEntries(
        group,
        Result.forwardFailure(
            callback,
            listing -> {
              List<String> problems = describeGaps(listing);
              callback.accept(
                  problems.isEmpty()
                      ? Result.ofValue(listing.items())
                      : Result.ofFailure(
                          listing.hasMore() ? ErrorCode.UNSUPPORTED : ErrorCode.SHARD_UNAVAILABLE,
                          String.join("; ", problems)));
            }));
  }

  /**
   * Passes the offset entries of all groups to {@code visitor}, and fails if any may be missing.
   */
  public void scanStoredGroups(
      @Nullable GroupTopic after,
      Consumer<GroupTopicSummary> visitor,
      Consumer<Result<Empty>> callback) {
    topicAdmin.listGroupTopics(
        "",
        after,
        MAX_LISTED_ENTRY_COUNT,
        TIMEOUT_NANOS,
        Result.forwardFailure(
            callback,
            listing -> {
              if (!listing.unavailableShardIds().isEmpty()) {
                callback.accept(
                    Result.ofFailure(
                        ErrorCode.SHARD_UNAVAILABLE, describeGaps(listing).getFirst()));
                return;
              }
              listing.items().forEach(visitor);
              if (listing.hasMore()) {
                scanStoredGroups(listing.items().getLast().getKey(), visitor, callback);
              } else {
                callback.accept(Result.DONE);
              }
            }));
  }

  /** Reads the start offset, the route and the first segment of {@code range}. */
  public void readFirstSegment(RangeKey range, Consumer<Result<SegmentPage>> callback) {
    metadata.submitOperation(
        Operation.newBuilder()
            .setListSegments(ListSegments.newBuilder().setRange(range).setLimit(1))
            .build(),
        TIMEOUT_NANOS,
        result -> callback.accept(result.map(OperationResult::getSegmentPage)));
  }

  /** Asks the leader of {@code range} for its end offset. */
  public void readEndOffset(RangeId range, Consumer<Result<Long>> callback) {
    topicAdmin.findOffset(
        range.toKey(),
        ClientMethods.LATEST_TIMESTAMP,
        TIMEOUT_NANOS,
        result -> callback.accept(result.map(FindOffsetResponse::getOffset)));
  }

  static List<String> describeGaps(Listing<?> listing) {
    var problems = new ArrayList<String>();
    if (!listing.unavailableShardIds().isEmpty()) {
      problems.add("shards " + listing.unavailableShardIds() + " did not answer");
    }
    if (listing.hasMore()) {
      problems.add(
          "more than " + MAX_LISTED_ENTRY_COUNT + " pairs of group and topic have offsets");
    }
    return problems;
  }

  /** Returns the topics in which an offset is committed; other entries hold only an epoch. */
  public static List<String> selectTopicNames(List<GroupTopicSummary> entries) {
    return entries.stream()
        .filter(entry -> entry.getOffsetCount() > 0)
        .map(GroupTopicSummary::getTopicName)
        .sorted()
        .toList();
  }
}
