package io.seglog.replication.compaction;

import io.seglog.membership.Member;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.read.SegmentReader;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.metrics.Metrics;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * The collaborators of the passes of one data loop.
 *
 * @param avoidedBrokerIds the brokers at which a write of an output has recently failed
 */
record CompactionContext(
    DataLoopContext loop,
    SegmentReader reader,
    CompactionResources resources,
    Set<Integer> avoidedBrokerIds,
    LongAdder indexedRecords,
    LongAdder readBytes,
    LongAdder writtenBytes) {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Exceeds the longest delay between two orders. */
  private static final long AVOIDANCE_NANOS = TimeUnit.MINUTES.toNanos(2);

  CompactionContext(
      DataLoopContext loop, SegmentReader reader, CompactionResources resources, Metrics metrics) {
    this(
        loop,
        reader,
        resources,
        new HashSet<>(),
        metrics.registerCounter(
            "compaction_records",
            "Dirty records of the passes of compaction that this broker completed."),
        metrics.registerCounter(
            "compaction_read_bytes", "Bytes that this broker read for compaction."),
        metrics.registerCounter(
            "compaction_written_bytes",
            "Bytes of the outputs of compaction that this broker committed."));
  }

  EventLoop getEventLoop() {
    return loop.environment().eventLoop();
  }

  void runTask(Runnable task, Consumer<Result<Empty>> callback) {
    resources.runTask(getEventLoop(), task, callback);
  }

  void callShard(Operation.Builder operation, Consumer<Result<OperationResult>> callback) {
    loop.metadata().submitOperation(operation.build(), TIMEOUT_NANOS, callback);
  }

  /** Selects the replicas of an output, and runs {@code callback} inline. */
  void selectReplicas(Consumer<Result<List<Member>>> callback) {
    Member local = loop.membership().getLocalMember();
    List<Member> followers = selectFollowers(avoidedBrokerIds::contains);
    var replicas =
        new ArrayList<>(
            followers.size() == ReplicaSet.FULL_SIZE - 1 ? followers : selectFollowers(_ -> false));
    replicas.addFirst(local);
    callback.accept(
        replicas.size() == ReplicaSet.FULL_SIZE && local.mayAcceptSegments()
            ? Result.ofValue(replicas)
            : Result.ofFailure(
                ErrorCode.REPLICA_UNAVAILABLE,
                "an output needs three brokers that accept segments"));
  }

  /** Gossip does not report a broker that only this one cannot reach. */
  void avoidBroker(int brokerId) {
    if (avoidedBrokerIds.add(brokerId)) {
      getEventLoop().schedule(AVOIDANCE_NANOS, () -> avoidedBrokerIds.remove(brokerId));
    }
  }

  private List<Member> selectFollowers(IntPredicate isExcluded) {
    return loop.placement()
        .selectFollowers(
            loop.membership().getLocalMember(),
            /* pairIndex= */ loop.environment().random().nextInt(),
            isExcluded,
            loop.environment().random());
  }
}
