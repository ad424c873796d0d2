package io.seglog.replication.peer;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.membership.Member;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.AppliedSeal;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.CompareSegmentsRequest;
import io.seglog.protocol.message.CompareSegmentsResponse;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.FenceRequest;
import io.seglog.protocol.message.FenceResponse;
import io.seglog.protocol.message.ProbeLeaderRequest;
import io.seglog.protocol.message.ProbeLeaderResponse;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.RecoverRequest;
import io.seglog.protocol.message.ResumeLinkRequest;
import io.seglog.protocol.message.ResumeLinkResponse;
import io.seglog.protocol.message.SealNotice;
import io.seglog.protocol.message.SegmentDescription;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.WriteTailRequest;
import io.seglog.replication.DataLoopContext;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RequestBatcher;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Requests about single segments, sent as one request per peer. No callback runs inline. */
public final class PeerRequests {
  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  public static final RpcMethod<SealNotice, Empty> SEAL_NOTICE =
      new RpcMethod<>(MessageType.SEAL_NOTICE, SealNotice.parser(), Empty.parser());
  public static final RpcMethod<ProbeLeaderRequest, ProbeLeaderResponse> PROBE_LEADER =
      new RpcMethod<>(
          MessageType.PROBE_LEADER, ProbeLeaderRequest.parser(), ProbeLeaderResponse.parser());

  /** Sent by a leader at the start of a replication connection. */
  public static final RpcMethod<ResumeLinkRequest, ResumeLinkResponse> RESUME_LINK =
      new RpcMethod<>(
          MessageType.RESUME_LINK, ResumeLinkRequest.parser(), ResumeLinkResponse.parser());

  public static final RpcMethod<CompareSegmentsRequest, CompareSegmentsResponse> COMPARE_SEGMENTS =
      new RpcMethod<>(
          MessageType.COMPARE_SEGMENTS,
          CompareSegmentsRequest.parser(),
          CompareSegmentsResponse.parser());

  /** Sent by a follower on a replication connection, once it has a reader. */
  public static final RpcMethod<Empty, Empty> PUBLISH_OFFSETS =
      new RpcMethod<>(MessageType.PUBLISH_OFFSETS, Empty.parser(), Empty.parser());

  /** Reads a replica's batches, committed or not. */
  public static final RpcMethod<ReadSegmentRequest, Empty> READ_TAIL =
      new RpcMethod<>(MessageType.READ_TAIL, ReadSegmentRequest.parser(), Empty.parser());

  public static final RpcMethod<WriteTailRequest, FenceResponse> WRITE_TAIL =
      new RpcMethod<>(MessageType.WRITE_TAIL, WriteTailRequest.parser(), FenceResponse.parser());

  /** The durable end offset of a fenced replica, or -1 if {@code broker} has no replica. */
  public record FenceReply(
      BrokerIdentity broker,
      long endOffset,
      boolean damaged,
      boolean provisional,
      List<Long> incarnationsSinceRestore) {
    public FenceReply(BrokerIdentity broker, long endOffset, boolean damaged) {
      this(broker, endOffset, damaged, /* provisional= */ false, List.of());
    }

    /** Returns whether a restore may have removed batches that {@code incarnation} acknowledged. */
    public boolean isRestoredAfter(long incarnation) {
      return !incarnationsSinceRestore.isEmpty() && !incarnationsSinceRestore.contains(incarnation);
    }
  }

  /** Each group of recoveries would otherwise open another socket to the killed leader. */
  private static final long REFUSAL_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private record PendingFence(SegmentId segmentId, Consumer<Result<FenceReply>> callback) {}

  private final DataLoopContext loop;
  private final RequestBatcher<PendingFence> fences;
  private final RequestBatcher<AppliedSeal> seals;
  private final RequestBatcher<RangeKey> handovers;
  private final RequestBatcher<SegmentDescription> recoveries;
  private final RequestBatcher<SegmentDescription> suspicions;
  private final Map<Endpoint, Failure> refusalsByEndpoint = new HashMap<>();

  PeerRequests(DataLoopContext loop) {
    this.loop = loop;
    EventLoop eventLoop = loop.environment().eventLoop();
    fences = new RequestBatcher<>(eventLoop, this::sendFences);
    seals = new RequestBatcher<>(eventLoop, this::sendSeals);
    handovers = new RequestBatcher<>(eventLoop, this::sendHandovers);
    recoveries = createRecoveryBatcher(/* onlyIfAbsent= */ false);
    suspicions = createRecoveryBatcher(/* onlyIfAbsent= */ true);
  }

  /** Returns the data loop of a broker that owns {@code rangeId}, if gossip has its address. */
  public @Nullable Endpoint findEndpoint(int brokerId, RangeId rangeId) {
    Member member = loop.membership().findMember(brokerId);
    return member == null ? null : Endpoint.ofRange(member.info(), rangeId);
  }

  public void fenceReplica(
      int brokerId, SegmentId segmentId, Consumer<Result<FenceReply>> callback) {
    Endpoint endpoint = findEndpoint(brokerId, segmentId.rangeId());
    if (endpoint == null) {
      reportUnknownAddress(brokerId, callback);
    } else {
      fences.addItem(endpoint, new PendingFence(segmentId, callback));
    }
  }

  /** Runs {@code callback} only if the broker's loop that owns {@code rangeId} answers a ping. */
  public void runIfResponsive(int brokerId, RangeId rangeId, Runnable callback) {
    Endpoint endpoint = findEndpoint(brokerId, rangeId);
    if (endpoint != null) {
      callPeer(
          endpoint,
          ClientMethods.PING,
          Empty.getDefaultInstance(),
          result -> {
            if (result.isSuccess()) {
              callback.run();
            }
          });
    }
  }

  /** Tells a replica about an applied seal. Delivery is not guaranteed. */
  public void announceSeal(int brokerId, AppliedSeal seal) {
    Endpoint endpoint = findEndpoint(brokerId, RangeId.fromKey(seal.getSegment().getRange()));
    if (endpoint != null) {
      seals.addItem(endpoint, seal);
    }
  }

  /** Tells a broker that it now leads a written range. Delivery is not guaranteed. */
  public void announceHandover(int brokerId, RangeId rangeId) {
    Endpoint endpoint = findEndpoint(brokerId, rangeId);
    if (endpoint != null) {
      handovers.addItem(endpoint, rangeId.toKey());
    }
  }

  /** Asks a replica to recover a segment. Delivery is not guaranteed. */
  public void requestRecovery(int brokerId, RangeId rangeId, SegmentInfo segment) {
    addRecovery(recoveries, brokerId, rangeId, segment);
  }

  /**
   * As {@link #requestRecovery}, but a follower that has the segment relies on its own evidence.
   */
  public void requestRecoveryIfAbsent(int brokerId, RangeId rangeId, SegmentInfo segment) {
    addRecovery(suspicions, brokerId, rangeId, segment);
  }

  private void addRecovery(
      RequestBatcher<SegmentDescription> batcher,
      int brokerId,
      RangeId rangeId,
      SegmentInfo segment) {
    Endpoint endpoint = findEndpoint(brokerId, rangeId);
    if (endpoint != null) {
      batcher.addItem(
          endpoint,
          SegmentDescription.newBuilder().setRange(rangeId.toKey()).setSegment(segment).build());
    }
  }

  /** Makes a call whose request or response carries batches, and which is therefore sent alone. */
  public <Q extends MessageLite, R extends MessageLite> void callReplica(
      int brokerId,
      RangeId rangeId,
      RpcMethod<Q, R> method,
      Q request,
      ByteBuf attachment,
      BiConsumer<Result<R>, ByteBuf> callback) {
    Endpoint endpoint = findEndpoint(brokerId, rangeId);
    if (endpoint == null) {
      this.<R>reportUnknownAddress(
          brokerId, result -> callback.accept(result, Unpooled.EMPTY_BUFFER));
    } else {
      loop.rpc()
          .getPooledChannel(endpoint)
          .call(method, request, attachment, TIMEOUT_NANOS, callback);
    }
  }

  private <R> void reportUnknownAddress(int brokerId, Consumer<Result<R>> callback) {
    Result<R> result =
        Result.ofFailure(ErrorCode.UNREACHABLE, "brokerId=" + brokerId + " has no known address");
    loop.environment().eventLoop().execute(() -> callback.accept(result));
  }

  private void sendFences(Endpoint endpoint, List<PendingFence> items) {
    var request = FenceRequest.newBuilder();
    items.forEach(item -> request.addSegments(item.segmentId().toKey()));
    callPeer(
        endpoint, ReplicaMethods.FENCE, request.build(), result -> completeFences(items, result));
  }

  private static void completeFences(List<PendingFence> items, Result<FenceResponse> result) {
    for (int i = 0; i < items.size(); i++) {
      int index = i;
      items.get(i).callback().accept(result.map(response -> extractReply(response, index)));
    }
  }

  private static FenceReply extractReply(FenceResponse response, int index) {
    return new FenceReply(
        response.getBroker(),
        response.getEndOffsets(index),
        response.getDamagedIndexesList().contains(index),
        response.getProvisional(),
        response.getIncarnationsSinceRestoreList());
  }

  private void sendSeals(Endpoint endpoint, List<AppliedSeal> items) {
    var notice = SealNotice.newBuilder().addAllSeals(items).build();
    callPeer(endpoint, SEAL_NOTICE, notice, _ -> {});
  }

  private void sendHandovers(Endpoint endpoint, List<RangeKey> items) {
    callPeer(
        endpoint, SEAL_NOTICE, SealNotice.newBuilder().addAllHandovers(items).build(), _ -> {});
  }

  private RequestBatcher<SegmentDescription> createRecoveryBatcher(boolean onlyIfAbsent) {
    return new RequestBatcher<>(
        loop.environment().eventLoop(),
        (endpoint, items) -> {
          var request = RecoverRequest.newBuilder().addAllSegments(items);
          callPeer(
              endpoint,
              ReplicaMethods.RECOVER,
              request.setOnlyIfAbsent(onlyIfAbsent).build(),
              _ -> {});
        });
  }

  /** Fails without a connection attempt if the endpoint has just refused one. */
  private <Q extends MessageLite, R extends MessageLite> void callPeer(
      Endpoint endpoint, RpcMethod<Q, R> method, Q request, Consumer<Result<R>> callback) {
    EventLoop eventLoop = loop.environment().eventLoop();
    Failure refusal = refusalsByEndpoint.get(endpoint);
    if (refusal != null) {
      eventLoop.execute(() -> callback.accept(Result.ofFailure(refusal)));
      return;
    }
    loop.rpc()
        .call(
            endpoint,
            method,
            request,
            TIMEOUT_NANOS,
            result -> {
              if (result.hasErrorCode(ErrorCode.CONNECTION_REFUSED)
                  && refusalsByEndpoint.putIfAbsent(endpoint, result.getFailure()) == null) {
                eventLoop.schedule(
                    REFUSAL_LIFETIME_NANOS, () -> refusalsByEndpoint.remove(endpoint));
              }
              callback.accept(result);
            });
  }
}
