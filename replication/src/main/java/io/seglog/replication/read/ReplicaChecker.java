package io.seglog.replication.read;

import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.CheckReplica;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.ReplicaStatus;
import io.seglog.replication.ActiveReplicas;
import io.seglog.replication.DataLoopContext;
import io.seglog.storage.StoredSegment;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Asks the shard about a local replica, and records a seal that the replica has missed. */
public final class ReplicaChecker {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final DataLoopContext context;
  private final ActiveReplicas activeReplicas;

  public ReplicaChecker(DataLoopContext context, ActiveReplicas activeReplicas) {
    this.context = context;
    this.activeReplicas = activeReplicas;
  }

  public void checkReplica(SegmentId segmentId, Consumer<Result<ReplicaStatus>> callback) {
    checkReplica(segmentId, /* deferrable= */ false, callback);
  }

  /** A {@code deferrable} check yields to other operations, and waits for as long as that takes. */
  public void checkReplica(
      SegmentId segmentId, boolean deferrable, Consumer<Result<ReplicaStatus>> callback) {
    var request =
        CheckReplica.newBuilder().setSegment(segmentId.toKey()).setBroker(context.identity());
    context
        .metadata()
        .submitOperation(
            Operation.newBuilder()
                .setCheckReplica(request)
                .setDeferrable(deferrable)
                .setWaitsForBacklog(deferrable)
                .build(),
            TIMEOUT_NANOS,
            Result.forwardFailure(
                callback,
                result -> {
                  ReplicaStatus status = result.getReplicaStatus();
                  if (status.getSegment().hasEndOffset()) {
                    recordSeal(segmentId, status.getSegment().getEndOffset());
                  }
                  callback.accept(Result.ofValue(status));
                }));
  }

  private void recordSeal(SegmentId segmentId, long endOffset) {
    StoredSegment segment = context.store().findSegment(segmentId);
    if (segment != null && segment.getSealedEndOffset() == StoredSegment.NOT_SEALED) {
      segment.markSealed(endOffset);
    }
    if (segment == null || activeReplicas.isActive(segmentId)) {
      activeReplicas.releaseSegment(segmentId);
    }
  }
}
