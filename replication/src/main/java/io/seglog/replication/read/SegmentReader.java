package io.seglog.replication.read;

import io.netty.buffer.ByteBuf;
import io.seglog.membership.BrokerRelay;
import io.seglog.membership.Member;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.record.AppendTimeEncoder;
import io.seglog.protocol.record.SparseBatchWriter;
import io.seglog.replication.ActiveReplicas;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.RepairThrottle;
import io.seglog.replication.producer.LostMarkers;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.metrics.RequestMetrics;
import io.seglog.runtime.rpc.ChannelGuard;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.TimeoutPenalties;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Serves {@code READ_SEGMENT}, and reads a segment from the nearest replica that can serve it. */
public final class SegmentReader {
  private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Leaves the disk 2 s of {@link #READ_TIMEOUT_NANOS}. */
  private static final long MAX_BROKER_QUEUE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A native consumer adapts its timeout and its window to late responses. */
  private static final long MAX_CLIENT_QUEUE_NANOS = Long.MAX_VALUE;

  /** Leaves a repair's read most of its timeout. */
  private static final long MAX_REPAIR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final DataLoopContext context;
  private final ActiveReplicas activeReplicas;
  private final RepairThrottle repairThrottle;
  private final LocalReplicaReader localReader;
  private final BrokerRelay relay;
  private final LongAdder failoverCounter;
  private final AbortScanner abortScanner;

  /** Tried last, since gossip does not report a hung disk that nobody writes to. */
  private final TimeoutPenalties penalties;

  public SegmentReader(
      DataLoopContext context,
      ActiveReplicas activeReplicas,
      ReplicaChecker checker,
      RepairThrottle repairThrottle,
      LostMarkers lostMarkers) {
    this.context = context;
    this.activeReplicas = activeReplicas;
    this.repairThrottle = repairThrottle;
    localReader = new LocalReplicaReader(context.store(), activeReplicas, checker);
    penalties = new TimeoutPenalties(context.environment().eventLoop());
    relay = new BrokerRelay(context.rpc(), context.membership());
    abortScanner = new AbortScanner(context.environment(), this, lostMarkers);
    failoverCounter =
        context
            .environment()
            .metrics()
            .registerCounter(
                "read_failovers", "Reads that failed on one replica and moved to another.");
    context.rpc().registerMethod(ClientMethods.READ_SEGMENT, this::handleRead);
  }

  public AbortScanner getAbortScanner() {
    return abortScanner;
  }

  /** Reads at least one batch. The buffer is valid only during {@code callback}. */
  public void readBatches(
      ReadSegmentRequest request,
      List<BrokerIdentity> replicas,
      Consumer<Result<ByteBuf>> callback) {
    var sources = new ArrayList<Member>();
    for (BrokerIdentity replica : replicas) {
      Member member = context.membership().findMember(replica.getBrokerId());
      if (member != null) {
        sources.add(member);
      }
    }
    sources.sort(
        Comparator.comparing(Member::liveness)
            .thenComparing(member -> penalties.isPenalized(member.getBrokerId()))
            .thenComparingInt(this::computeDistance));
    readNextSource(
        request,
        new ArrayDeque<>(sources),
        /* mayRetry= */ true,
        "no replica is a known member",
        callback);
  }

  private void handleRead(RpcCall<ReadSegmentRequest, Empty> call) {
    // A client could otherwise use up the rate of repairs.
    if (!call.getRequest().getRepair() || call.getChannel().getPeerBroker() == null) {
      serveRead(call);
    } else if (repairThrottle.getBacklogNanos() > MAX_REPAIR_DELAY_NANOS) {
      call.sendFailure(ErrorCode.REPLICA_UNAVAILABLE, "too many repairs read from this broker");
    } else {
      repairThrottle.recordLatency(activeReplicas.getAppendLatencyNanos());
      int maxBytes = call.getRequest().getMaxBytes();
      IntConsumer onSent = sentBytes -> repairThrottle.releaseBytes((long) maxBytes - sentBytes);
      context
          .environment()
          .eventLoop()
          .schedule(
              repairThrottle.reserveBytes(maxBytes),
              () -> answerRead(call, call.getRequest(), onSent));
    }
  }

  private void serveRead(RpcCall<ReadSegmentRequest, Empty> call) {
    ReadSegmentRequest request = call.getRequest();
    ChannelGuard guard = call.getChannel().getGuard();
    if (guard == null) {
      answerRead(call, request, _ -> {});
    } else {
      guard.admitRead(
          call,
          request.getMaxBytes(),
          (maxBytes, onSent) ->
              answerRead(call, request.toBuilder().setMaxBytes(maxBytes).build(), onSent));
    }
  }

  private void answerRead(
      RpcCall<ReadSegmentRequest, Empty> call, ReadSegmentRequest request, IntConsumer onSent) {
    long startNanos = context.environment().clock().getNanoTime();
    localReader.readBatches(
        request,
        call.getChannel().getPeerBroker() == null ? MAX_CLIENT_QUEUE_NANOS : MAX_BROKER_QUEUE_NANOS,
        stored -> {
          Result<ByteBuf> readable =
              call.getChannel().getPeerBroker() == null
                  ? stored.flatMap(NativeBatches::takePlainPrefix)
                  : stored;
          Result<ByteBuf> result =
              AppendTimeEncoder.isNeededBy(call.getChannel().getPeerHello())
                  ? readable.flatMap(AppendTimeEncoder::encodeBatches)
                  : readable;
          if (result.isSuccess()) {
            ByteBuf batches = result.getValue();
            if (call.getChannel().getPeerBroker() == null) {
              batches = trimEmptyBatch(batches, request.getOffset());
              RequestMetrics metrics = context.rpc().getRequestMetrics();
              metrics.recordFetchNanos(context.environment().clock().getNanoTime() - startNanos);
              metrics.addFetchedBytes(batches.readableBytes());
              context
                  .traffic()
                  .countSegmentRead(
                      RangeId.fromKey(request.getSegment().getRange()).getTopicId(),
                      result.getValue().readableBytes());
            }
            call.sendResponse(Empty.getDefaultInstance(), batches);
          } else {
            call.sendFailure(result.getFailure());
          }
          onSent.accept(result.isSuccess() ? result.getValue().readableBytes() : 0);
        });
  }

  /**
   * Starts a first batch without records at {@code offset}. Consumers before release 0.3 refuse one
   * that also covers offsets that they received before an unclean seal lost them.
   */
  private static ByteBuf trimEmptyBatch(ByteBuf batches, long offset) {
    var batch = new BatchView();
    batch.wrapBuffer(batches, batches.readerIndex());
    if (!batches.isReadable() || batch.getRecordCount() > 0 || batch.getBaseOffset() >= offset) {
      return batches;
    }
    return SparseBatchWriter.createEmptyBatches(
            offset, batch.getEndOffset(), batch.getLeaderEpoch())
        .writeBytes(batches.slice().skipBytes(batch.getSizeBytes()));
  }

  private void readNextSource(
      ReadSegmentRequest request,
      Deque<Member> sources,
      boolean mayRetry,
      String lastError,
      Consumer<Result<ByteBuf>> callback) {
    if (sources.isEmpty()) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.REPLICA_UNAVAILABLE,
              "no replica serves offset=%d of segment=%s: %s"
                  .formatted(
                      request.getOffset(), SegmentId.fromKey(request.getSegment()), lastError)));
      return;
    }
    Member source = sources.removeFirst();
    readSource(
        request,
        source,
        result -> {
          if (result.isSuccess()) {
            callback.accept(result);
          } else {
            failoverCounter.increment();
            if (result.hasErrorCode(ErrorCode.TIMEOUT)) {
              penalties.penalizeBroker(source.getBrokerId());
            }
            boolean retries = mayRetry && shouldRetrySource(source, sources.peekFirst(), result);
            if (retries) {
              sources.addFirst(source);
            }
            readNextSource(
                request,
                sources,
                mayRetry && !retries,
                Failures.formatFailure(result.getFailure()),
                callback);
          }
        });
  }

  /**
   * A pooled connection from before a host's restart is reset on its first use. A new connection to
   * that host is faster than the timeout of a {@code nextSource} that is not alive.
   */
  private static boolean shouldRetrySource(
      Member source, @Nullable Member nextSource, Result<ByteBuf> result) {
    return result.hasErrorCode(ErrorCode.OUTCOME_UNKNOWN)
        && source.liveness() == Liveness.ALIVE
        && nextSource != null
        && nextSource.liveness() != Liveness.ALIVE;
  }

  private void readSource(
      ReadSegmentRequest request, Member source, Consumer<Result<ByteBuf>> callback) {
    if (isLocal(source)) {
      readLocalReplica(request, callback);
      return;
    }
    Endpoint endpoint =
        Endpoint.ofRange(source.info(), RangeId.fromKey(request.getSegment().getRange()));
    relay.callBroker(
        endpoint,
        ClientMethods.READ_SEGMENT,
        request,
        READ_TIMEOUT_NANOS,
        (result, batches) -> callback.accept(result.map(_ -> batches)));
  }

  private void readLocalReplica(ReadSegmentRequest request, Consumer<Result<ByteBuf>> callback) {
    var completed = new AtomicBoolean();
    Consumer<Result<ByteBuf>> firstResultCallback =
        result -> {
          if (!completed.getAndSet(true)) {
            callback.accept(result);
          }
        };
    Cancellable timer =
        context
            .environment()
            .eventLoop()
            .schedule(
                READ_TIMEOUT_NANOS,
                () ->
                    firstResultCallback.accept(
                        Result.ofFailure(
                            ErrorCode.TIMEOUT, "the local disk did not complete the read")));
    localReader.readBatches(
        request,
        MAX_BROKER_QUEUE_NANOS,
        result -> {
          timer.cancel();
          firstResultCallback.accept(result);
        });
  }

  private int computeDistance(Member member) {
    if (isLocal(member)) {
      return 0;
    }
    return member
            .info()
            .getDatacenter()
            .equals(context.membership().getLocalMember().info().getDatacenter())
        ? 1
        : 2;
  }

  private boolean isLocal(Member member) {
    return member.getBrokerId() == context.identity().getBrokerId();
  }
}
