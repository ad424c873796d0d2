package io.seglog.metadata.admin;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.ShardMap;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.FindOffsetRequest;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.GetRange;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.GroupTopicSummary;
import io.seglog.protocol.message.ListGroupTopics;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicPage;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.protocol.message.TrimRange;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.Comparator;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Executes the metadata requests of clients. Any loop may create an instance with its own {@code
 * rpc} and {@code metadata}. Callbacks never run inline, and a timeout applies to each step.
 */
public final class TopicAdmin {
  /** The {@code TrimRange.start_offset} that stands for the commit offset, as in Kafka. */
  public static final long TRIM_TO_COMMIT_OFFSET = -1;

  private static final int FIRST_BROKER_ONLY_KIND = 20;

  private final RpcNode rpc;
  private final Environment environment;
  private final MetadataService metadata;
  private final Membership membership;
  private final ShardMap shardMap;

  public TopicAdmin(
      RpcNode rpc, MetadataService metadata, Membership membership, ShardMap shardMap) {
    this.rpc = rpc;
    this.metadata = metadata;
    this.membership = membership;
    this.shardMap = shardMap;
    environment = rpc.getEnvironment();
  }

  /** Returns an instance whose operations pass through the service that {@code wrapper} returns. */
  public TopicAdmin wrapMetadata(BiFunction<MetadataService, EventLoop, MetadataService> wrapper) {
    return new TopicAdmin(
        rpc, wrapper.apply(metadata, environment.eventLoop()), membership, shardMap);
  }

  /** Returns the state for one client connection. {@code datacenter} is empty if it is unknown. */
  public LeaderSuggester createLeaderSuggester(String datacenter) {
    return new LeaderSuggester(rpc, membership, datacenter);
  }

  LeaderClockReader createClockReader() {
    return new LeaderClockReader(metadata, environment.eventLoop());
  }

  /** Executes {@code operation}, unless its kind is reserved for brokers. */
  public void executeOperation(
      Operation operation, long timeoutNanos, Consumer<Result<OperationResult>> callback) {
    if (operation.getKindCase().getNumber() >= FIRST_BROKER_ONLY_KIND) {
      String message = "only brokers may send operation kind=" + operation.getKindCase();
      environment
          .eventLoop()
          .execute(() -> callback.accept(Result.ofFailure(ErrorCode.NOT_AUTHORIZED, message)));
    } else if (operation.hasListTopics() && !operation.hasIntervalEpoch()) {
      listInitialInterval(operation, timeoutNanos, callback);
    } else if (operation.hasTrimRange()) {
      trimRange(operation.getTrimRange(), timeoutNanos, callback);
    } else {
      metadata.submitOperation(addIssueTime(operation), timeoutNanos, callback);
    }
  }

  /** Lists the first {@code limit} topics after {@code afterName}, in name order. */
  public void listTopics(
      String namePrefix,
      String afterName,
      int limit,
      long timeoutNanos,
      Consumer<Result<Listing<TopicSummary>>> callback) {
    listTopics(
        ListTopics.newBuilder()
            .setNamePrefix(namePrefix)
            .setAfterName(afterName)
            .setLimit(limit)
            .build(),
        timeoutNanos,
        callback);
  }

  /** Sends {@code filter} to every shard, and lists as many topics as its positive limit allows. */
  public void listTopics(
      ListTopics filter, long timeoutNanos, Consumer<Result<Listing<TopicSummary>>> callback) {
    var query =
        new ShardScan.Query<TopicSummary>(
            (shardId, lastTopic) -> {
              ListTopics.Builder request = filter.toBuilder().setShardId(shardId);
              if (lastTopic != null) {
                request.setAfterName(lastTopic.getName());
              }
              return Operation.newBuilder().setListTopics(request).build();
            },
            result -> result.getTopicPage().getTopicsList(),
            result -> result.getTopicPage().getHasMore(),
            Comparator.comparing(TopicSummary::getName));
    new ShardScan<>(metadata, query, filter.getLimit(), timeoutNanos, callback)
        .scanShards(shardMap.listShards(), environment.eventLoop());
  }

  /** Lists the topics in which {@code group}, or any group if it is empty, has an offset entry. */
  public void listGroupTopics(
      String group,
      int limit,
      long timeoutNanos,
      Consumer<Result<Listing<GroupTopicSummary>>> callback) {
    listGroupTopics(group, null, limit, timeoutNanos, callback);
  }

  /** As the other overload, but continues a listing whose last key was {@code after}. */
  public void listGroupTopics(
      String group,
      @Nullable GroupTopic after,
      int limit,
      long timeoutNanos,
      Consumer<Result<Listing<GroupTopicSummary>>> callback) {
    var query =
        new ShardScan.Query<GroupTopicSummary>(
            (shardId, lastEntry) -> {
              var request =
                  ListGroupTopics.newBuilder().setShardId(shardId).setGroup(group).setLimit(limit);
              if (lastEntry != null) {
                request.setAfter(lastEntry.getKey());
              } else if (after != null) {
                request.setAfter(after);
              }
              return Operation.newBuilder().setListGroupTopics(request).build();
            },
            result -> result.getGroupTopicPage().getEntriesList(),
            result -> result.getGroupTopicPage().getHasMore(),
            Operations.GROUP_TOPIC_ORDER);
    new ShardScan<>(metadata, query, limit, timeoutNanos, callback)
        .scanShards(shardMap.listShards(), environment.eventLoop());
  }

  /**
   * A client before 0.4 pages through the shards that it knew at its start. With the initial
   * intervals, it gets each topic once, whichever splits it has seen.
   */
  private void listInitialInterval(
      Operation operation, long timeoutNanos, Consumer<Result<OperationResult>> callback) {
    ShardInfo shard = shardMap.findShard(operation.getListTopics().getShardId());
    if (shard != null && shard.hasParentShardId()) {
      var emptyPage = OperationResult.newBuilder().setTopicPage(TopicPage.getDefaultInstance());
      environment.eventLoop().execute(() -> callback.accept(Result.ofValue(emptyPage.build())));
    } else {
      metadata.submitOperation(
          operation.toBuilder().setIntervalEpoch(0).build(), timeoutNanos, callback);
    }
  }

  private void trimRange(
      TrimRange trim, long timeoutNanos, Consumer<Result<OperationResult>> callback) {
    findCommitOffset(
        trim.getRange(),
        timeoutNanos,
        Result.forwardFailure(
            callback,
            response -> {
              long commitOffset = response.getOffset();
              long startOffset =
                  trim.getStartOffset() == TRIM_TO_COMMIT_OFFSET
                      ? commitOffset
                      : trim.getStartOffset();
              if (startOffset < 0 || startOffset > commitOffset) {
                callback.accept(
                    Result.ofFailure(
                        ErrorCode.OFFSET_OUT_OF_RANGE,
                        "start_offset=%d must be in [0, %d]".formatted(startOffset, commitOffset)));
              } else {
                metadata.submitOperation(
                    Operation.newBuilder()
                        .setTrimRange(trim.toBuilder().setStartOffset(startOffset))
                        .build(),
                    timeoutNanos,
                    Result.forwardFailure(
                        callback,
                        result -> announceTrim(trim.getRange(), result, timeoutNanos, callback)));
              }
            }));
  }

  /**
   * Reports {@code result} once the range's leader serves no trimmed record. A leader adopts the
   * start offset that it reports, and one that takes over later reads it from the shard.
   */
  private void announceTrim(
      RangeKey range,
      OperationResult result,
      long timeoutNanos,
      Consumer<Result<OperationResult>> callback) {
    findOffset(
        range,
        ClientMethods.EARLIEST_TIMESTAMP,
        timeoutNanos,
        answer ->
            callback.accept(
                answer.isSuccess()
                        || answer.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)
                        || (answer.hasErrorCode(ErrorCode.NOT_LEADER)
                            && answer.getFailure().hasRoute())
                    ? Result.ofValue(result)
                    : Result.ofFailure(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the range's leader has not confirmed start_offset=%d: %s"
                            .formatted(
                                result.getStartOffset(), answer.getFailure().getMessage()))));
  }

  /** Asks the leader of {@code range} for its commit offset, in one attempt. */
  public void findCommitOffset(
      RangeKey range, long timeoutNanos, Consumer<Result<FindOffsetResponse>> callback) {
    findOffset(range, ClientMethods.LATEST_TIMESTAMP, timeoutNanos, callback);
  }

  /** Asks the leader of {@code range} for the offset at {@code timestamp}, in one attempt. */
  public void findOffset(
      RangeKey range,
      long timestamp,
      long timeoutNanos,
      Consumer<Result<FindOffsetResponse>> callback) {
    var request = FindOffsetRequest.newBuilder().setRange(range).setTimestamp(timestamp).build();
    metadata.submitOperation(
        Operation.newBuilder().setGetRange(GetRange.newBuilder().setRange(range)).build(),
        timeoutNanos,
        Result.forwardFailure(
            callback,
            result -> {
              int leaderId = result.getRange().getLeaderId();
              Member leader = membership.findMember(leaderId);
              if (leader == null) {
                callback.accept(
                    Result.ofFailure(
                        ErrorCode.RANGE_UNAVAILABLE,
                        "leaderId=" + leaderId + " is not a known member"));
              } else {
                rpc.call(
                    Endpoint.ofRange(leader.info(), RangeId.fromKey(range)),
                    ClientMethods.FIND_OFFSET,
                    request,
                    timeoutNanos,
                    callback);
              }
            }));
  }

  private Operation addIssueTime(Operation operation) {
    long nowMillis = environment.clock().getEpochMillis();
    if (operation.hasCreateTopic() && operation.getCreateTopic().getIssuedAtMillis() == 0) {
      return Operation.newBuilder()
          .setCreateTopic(operation.getCreateTopic().toBuilder().setIssuedAtMillis(nowMillis))
          .build();
    }
    if (operation.hasAlterTopic() && operation.getAlterTopic().getIssuedAtMillis() == 0) {
      return Operation.newBuilder()
          .setAlterTopic(operation.getAlterTopic().toBuilder().setIssuedAtMillis(nowMillis))
          .build();
    }
    return operation;
  }
}
