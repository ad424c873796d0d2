package io.seglog.replication.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.membership.Member;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.replication.ActiveReplicas;
import io.seglog.replication.DataLoopContext;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcCall;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Serves {@code READ_SEGMENT}, and reads a segment from the nearest replica that can serve it. */
public final class SegmentReader {
  private static final long REMOTE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final DataLoopContext context;
  private final LocalReplicaReader localReader;
  private final LongAdder failoverCounter;

  public SegmentReader(
      DataLoopContext context, ActiveReplicas activeReplicas, ReplicaChecker checker) {
    this.context = context;
    localReader = new LocalReplicaReader(context.store(), activeReplicas, checker);
    failoverCounter =
        context
            .environment()
            .metrics()
            .registerCounter(
                "read_failovers", "Reads that failed on one replica and moved to another.");
    context.rpc().registerMethod(ClientMethods.READ_SEGMENT, this::handleRead);
  }

  /**
   * Reads at least one batch. The buffer is valid only during {@code callback}, unless retained.
   */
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
    sources.sort(Comparator.comparing(Member::liveness).thenComparingInt(this::computeDistance));
    readNextSource(request, sources.iterator(), "no replica is a known member", callback);
  }

  private void handleRead(RpcCall<ReadSegmentRequest, Empty> call) {
    localReader.readBatches(
        call.getRequest(),
        result -> {
          if (result.isSuccess()) {
            call.sendResponse(Empty.getDefaultInstance(), result.getValue());
          } else {
            call.sendFailure(result.getFailure());
          }
        });
  }

  private void readNextSource(
      ReadSegmentRequest request,
      Iterator<Member> sources,
      String lastError,
      Consumer<Result<ByteBuf>> callback) {
    if (!sources.hasNext()) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.REPLICA_UNAVAILABLE,
              "no replica serves offset=%d of segment=%s: %s"
                  .formatted(
                      request.getOffset(), SegmentId.fromKey(request.getSegment()), lastError)));
      return;
    }
    readSource(
        request,
        sources.next(),
        result -> {
          if (result.isSuccess()) {
            callback.accept(result);
          } else {
            failoverCounter.increment();
            readNextSource(request, sources, Failures.formatFailure(result.getFailure()), callback);
          }
        });
  }

  private void readSource(
      ReadSegmentRequest request, Member source, Consumer<Result<ByteBuf>> callback) {
    if (isLocal(source)) {
      localReader.readBatches(request, callback);
      return;
    }
    Endpoint endpoint =
        Endpoint.ofRange(source.info(), RangeId.fromKey(request.getSegment().getRange()));
    context
        .rpc()
        .getPooledChannel(endpoint)
        .call(
            ClientMethods.READ_SEGMENT,
            request,
            Unpooled.EMPTY_BUFFER,
            REMOTE_TIMEOUT_NANOS,
            (result, batches) -> callback.accept(result.map(_ -> batches)));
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
