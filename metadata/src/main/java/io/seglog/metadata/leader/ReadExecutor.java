package io.seglog.metadata.leader;

import com.google.protobuf.ByteString;
import io.seglog.metadata.health.ShardHealthScanner;
import io.seglog.metadata.hosting.ShardGroup;
import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.operation.Operations;
import io.seglog.metadata.operation.PendingResponse;
import io.seglog.metadata.state.ShardState;
import io.seglog.metadata.state.Topic;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.PrefixCount;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.ShardInfo;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Answers reads linearizably, with one ReadIndex per batch. */
final class ReadExecutor {
  private record Read(Operation operation, PendingResponse response, int index) {
    void complete(Result<ByteString> result) {
      response.completeOperation(index, result);
    }
  }

  private final EncodedTopicCache encodedTopics;
  private final ShardContext context;
  private final ShardGroup<?> group;
  private final ShardState state;
  private final RangeLeaderAssigner assigner;
  private final RangeBudget budget;
  private final ShardClock clock;
  private final TopicCapGate caps;
  private final PendingOffsetResolver pendingOffsets;
  private final BatchScheduler<Read> scheduler;
  private final LongAdder readCount;
  private boolean closed;

  ReadExecutor(
      ShardContext context,
      ShardGroup<?> group,
      ShardState state,
      RangeLeaderAssigner assigner,
      RangeBudget budget,
      ShardClock clock,
      PendingOffsetResolver pendingOffsets,
      TopicCapGate caps) {
    this.caps = caps;
    this.pendingOffsets = pendingOffsets;
    this.clock = clock;
    this.budget = budget;
    this.group = group;
    this.state = state;
    this.assigner = assigner;
    this.context = context;
    encodedTopics = context.encodedTopics();
    readCount =
        context.registerCounter(
            "shard_reads", "Reads received by the shard leaders on this broker.");
    scheduler =
        new BatchScheduler<>(context.getEventLoop(), this::runBatch, ReadExecutor::rejectRead);
  }

  long getQueuedBytes(OperationClass operationClass) {
    return scheduler.getQueuedBytes(operationClass);
  }

  void submitRead(
      Operation operation, OperationClass operationClass, PendingResponse response, int index) {
    readCount.increment();
    scheduler.addItem(
        operationClass,
        new Read(operation, response, index),
        Operations.estimateQueuedBytes(operation));
  }

  void close() {
    closed = true;
    scheduler.close();
  }

  private void runBatch(List<Read> batch, Runnable onDone) {
    group.awaitReadIndex(result -> {
      // After leadership has ended, a snapshot may have replaced this object's state.
      batch.forEach(result.isSuccess() && !closed ? this::prepareAnswer : ReadExecutor::rejectRead);
      onDone.run();
    });
  }

  /**
   * Answers {@code read} once the idle ranges that it reports have usable leaders, and the offsets
   * that it reports have the outcomes of their transactions.
   */
  private void prepareAnswer(Read read) {
    Operation operation = read.operation();
    Runnable answer = () -> answerRead(read);
    switch (operation.getKindCase()) {
      case LOOKUP_TOPIC -> {
        Result<Topic> topic = state.getTopics().resolveTopic(operation.getLookupTopic());
        if (topic.isSuccess()) {
          assigner.replaceLeaders(
              topic.getValue(), operation.getLookupTopic().getUnreachableBrokerIdsList(), answer);
        } else {
          answer.run();
        }
      }
      case GET_RANGE ->
          repairRoute(
              operation.getGetRange().getRange(),
              operation.getGetRange().getUnreachableBrokerIdsList(),
              answer);
      case LIST_SEGMENTS -> repairRoute(operation.getListSegments().getRange(), List.of(), answer);
      case FETCH_OFFSETS ->
          pendingOffsets.resolveEntry(
              operation.getFetchOffsets(),
              resolution -> {
                if (closed) {
                  rejectRead(read);
                } else if (resolution.isSuccess()) {
                  answer.run();
                } else if (!refuseIfMoved(read)) {
                  read.complete(Result.ofFailure(resolution.getFailure()));
                }
              });
      default -> answer.run();
    }
  }

  private void repairRoute(RangeKey range, List<Integer> unreachableIds, Runnable onDone) {
    Result<Topic> topic = state.getTopics().resolveTopic(range);
    if (topic.isSuccess()
        && assigner.needsLeader(topic.getValue().getRange(range.getIndex()), unreachableIds)) {
      assigner.replaceLeaders(topic.getValue(), unreachableIds, onDone);
    } else {
      onDone.run();
    }
  }

  private void answerRead(Read read) {
    if (refuseIfMoved(read)) {
      return;
    }
    if (read.response().isFull()) {
      read.complete(Result.ofFailure(PendingResponse.RESPONSE_FULL));
    } else if (read.operation().hasLookupTopic()) {
      LookupTopic lookup = read.operation().getLookupTopic();
      read.complete(
          state.getTopics().resolveTopic(lookup).map(topic -> encodeLookup(lookup, topic)));
    } else if (read.operation().hasCountPrefix()) {
      PrefixCount count = caps.countPrefix(read.operation().getCountPrefix().getPrefix());
      read.complete(
          Result.ofValue(
              OperationResult.newBuilder().setPrefixCount(count).build().toByteString()));
    } else if (read.operation().hasTransactionListingShardId()) {
      OpenTransactionScanner.scanShard(
          read.operation().getSearchedIdHashesList(),
          context.getEventLoop(),
          state.getTopics(),
          result -> {
            if (closed) {
              rejectRead(read);
            } else if (!refuseIfMoved(read)) {
              read.complete(
                  result.map(listing ->
                      OperationResult.newBuilder()
                          .setTransactions(listing)
                          .build()
                          .toByteString()));
            }
          });
    } else if (read.operation().hasGetShardHealth()) {
      ShardHealthScanner.scanShard(
          read.operation().getGetShardHealth(),
          context.getEventLoop(),
          state.getTopics(),
          context.replicaClassifier(),
          clock.getLatestMillis(),
          health -> {
            if (!refuseIfMoved(read)) {
              read.complete(
                  closed
                      ? Result.ofFailure(ShardLeader.NOT_LEADER)
                      : Result.ofValue(
                          OperationResult.newBuilder()
                              .setShardHealth(
                                  health.toBuilder()
                                      .setFull(budget.isFull())
                                      .setRegistersFull(
                                          context.capacity().areRegistersFull(state.getRegisters()))
                                      .setOffsetsFull(
                                          state.hasRecentOffsetRefusal(clock.getLatestMillis()))
                                      .addAllMembers(group.describeMembers())
                                      .setGeneration(state.getGeneration()))
                              .build()
                              .toByteString()));
            }
          });
    } else {
      read.complete(
          state
              .executeRead(read.operation())
              .map(result -> budget.addRestrictions(read.operation(), result).toByteString()));
    }
  }

  /** After a split, the state would report the topics of the child as unknown. */
  private boolean refuseIfMoved(Read read) {
    ShardInfo shard = group.getShardInfo();
    boolean isMoved = !Operations.isOwnedBy(read.operation(), shard);
    if (isMoved) {
      read.response().refuseMovedOperation(read.index(), shard);
    }
    return isMoved;
  }

  private ByteString encodeLookup(LookupTopic lookup, Topic topic) {
    return Operations.isVersionKnown(lookup, topic.getId(), topic.getVersion())
        ? ByteString.EMPTY
        : encodedTopics.encodeTopic(state.getTopics(), topic);
  }

  private static void rejectRead(Read read) {
    read.complete(Result.ofFailure(ShardLeader.NOT_LEADER));
  }
}
