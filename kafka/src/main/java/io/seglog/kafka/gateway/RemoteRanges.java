package io.seglog.kafka.gateway;

import com.google.protobuf.MessageLite;
import io.seglog.membership.Member;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Frames;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.FindOffsetRequest;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.OpenWatch;
import io.seglog.protocol.message.RangeNotices;
import io.seglog.protocol.message.Route;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.RangeLeaders;
import io.seglog.replication.RangeReader;
import io.seglog.replication.ReadableRange;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the ranges of one data loop, whichever broker leads them. Callbacks may run inline. */
public final class RemoteRanges {
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final DataLoopContext context;
  private final RangeLeaders leaders;
  private final RangeReader reader;
  private final LinkMonitor links;
  private final long maxSizeBytes;
  private final RangeRouter router;
  private final Map<Endpoint, WatchLink> linksByEndpoint = new HashMap<>();

  /** {@code maxSizeBytes} bounds the watches of other gateways, and a quarter of it the routes. */
  public RemoteRanges(
      DataLoopContext context,
      RangeLeaders leaders,
      RangeReader reader,
      LinkMonitor links,
      long maxSizeBytes) {
    this.links = links;
    this.context = context;
    this.leaders = leaders;
    this.reader = reader;
    this.maxSizeBytes = maxSizeBytes;
    router =
        new RangeRouter(
            context.environment(),
            context.membership()::findMember,
            maxSizeBytes / 4,
            this::loadRoute);
  }

  /** Registers both sides of the watch protocol. Call it on the loop. */
  public void registerHandlers() {
    var watchService = new WatchService(context.environment(), reader, maxSizeBytes);
    context.rpc().registerMethod(GatewayMethods.WATCH_RANGE, watchService::handleCall);
    context
        .rpc()
        .registerMessage(
            MessageType.RANGE_NOTICES,
            (channel, payload) ->
                getLink(channel).handleNotices(Frames.readMessage(payload, RangeNotices.parser())));
  }

  public RangeRouter getRouter() {
    return router;
  }

  /**
   * As {@link RangeReader#openConfirmedRange}. The caller must add a listener to the range, or
   * close it if it is a {@link RemoteRange}.
   *
   * @param isConsumerLocal whether to prefer a follower in this data center to a leader in another
   */
  public void openRange(
      RangeId rangeId,
      @Nullable Route describedRoute,
      boolean isConsumerLocal,
      long offset,
      Consumer<Result<ReadableRange>> callback) {
    var request =
        OpenWatch.newBuilder()
            .setRange(rangeId.toKey())
            .setOffset(offset)
            .setAllowsFollower(isConsumerLocal)
            .build();
    var _ = router.selectRoute(rangeId, describedRoute);
    router.followRoutes(
        rangeId,
        (route, done) -> {
          int sourceId = isConsumerLocal ? selectNearestReplica(route) : route.getLeaderId();
          if (sourceId == route.getLeaderId()) {
            openAtBroker(sourceId, request, done);
          } else {
            openAtBroker(
                sourceId,
                request,
                result -> {
                  if (result.isSuccess()) {
                    done.accept(result);
                  } else {
                    openAtBroker(route.getLeaderId(), request, done);
                  }
                });
          }
        },
        callback);
  }

  /** As {@link RangeReader#findOffset}. */
  public void findOffset(
      RangeId rangeId,
      @Nullable Route describedRoute,
      long timestamp,
      Isolation isolation,
      Consumer<Result<FindOffsetResponse>> callback) {
    var _ = router.selectRoute(rangeId, describedRoute);
    router.followRoutes(
        rangeId,
        (route, done) ->
            findOffsetAtBroker(route.getLeaderId(), rangeId, timestamp, isolation, done),
        callback);
  }

  /**
   * As {@link #findOffset}, but fails with {@code NOT_LEADER} unless this broker leads the range.
   */
  public void findLocalOffset(
      RangeId rangeId,
      long timestamp,
      Isolation isolation,
      Consumer<Result<FindOffsetResponse>> callback) {
    leaders.loadRange(
        rangeId,
        Result.forwardFailure(
            callback, range -> reader.findOffset(range, timestamp, isolation, callback)));
  }

  /** Makes an idempotent call on the loop that leads the range, which may be this one. */
  public <Q extends MessageLite, R extends MessageLite> void callLeader(
      RangeId rangeId,
      @Nullable Route describedRoute,
      RpcMethod<Q, R> method,
      Q request,
      Consumer<Result<R>> callback) {
    var _ = router.selectRoute(rangeId, describedRoute);
    router.<R>followRoutes(
        rangeId,
        (route, done) ->
            Result.<Member, R>forwardFailure(
                    done,
                    leader ->
                        context
                            .rpc()
                            .call(
                                Endpoint.ofRange(leader.info(), rangeId),
                                method,
                                request,
                                CALL_TIMEOUT_NANOS,
                                done))
                .accept(router.findLiveBroker(route.getLeaderId())),
        callback);
  }

  private void findOffsetAtBroker(
      int brokerId,
      RangeId rangeId,
      long timestamp,
      Isolation isolation,
      Consumer<Result<FindOffsetResponse>> callback) {
    if (isLocal(brokerId)) {
      findLocalOffset(rangeId, timestamp, isolation, callback);
      return;
    }
    var request =
        FindOffsetRequest.newBuilder()
            .setRange(rangeId.toKey())
            .setTimestamp(timestamp)
            .setReadCommitted(isolation == Isolation.READ_COMMITTED);
    useLink(
        brokerId,
        rangeId,
        callback,
        link ->
            link.getChannel()
                .call(ClientMethods.FIND_OFFSET, request.build(), CALL_TIMEOUT_NANOS, callback));
  }

  private void openAtBroker(
      int brokerId, OpenWatch request, Consumer<Result<ReadableRange>> callback) {
    RangeId rangeId = RangeId.fromKey(request.getRange());
    if (isLocal(brokerId)) {
      reader.openConfirmedRange(
          rangeId, request.getAllowsFollower(), request.getOffset(), callback);
    } else {
      useLink(
          brokerId,
          rangeId,
          callback,
          link -> new RemoteRange(link, router, rangeId).openWatch(request, callback));
    }
  }

  private <T> void useLink(
      int brokerId, RangeId rangeId, Consumer<Result<T>> callback, Consumer<WatchLink> action) {
    Result.<Member, T>forwardFailure(
            callback,
            broker ->
                action.accept(
                    linksByEndpoint.computeIfAbsent(
                        Endpoint.ofRange(broker.info(), rangeId), this::openLink)))
        .accept(router.findLiveBroker(brokerId));
  }

  /** The pooled channel would queue forwarded appends and fences behind the batches of reads. */
  private WatchLink openLink(Endpoint endpoint) {
    RpcChannel channel = context.rpc().openChannel(endpoint);
    channel.addCloseListener(cause -> {
      linksByEndpoint.remove(endpoint);
      links.reportFailure(endpoint.brokerId(), cause);
    });
    return getLink(channel);
  }

  private static WatchLink getLink(RpcChannel channel) {
    return channel.getState(WatchLink.class, WatchLink::new);
  }

  /** Loading a range that another broker leads asks the shard, unless this broker follows it. */
  private void loadRoute(RangeId rangeId, Consumer<Result<Route>> callback) {
    leaders.loadRange(
        rangeId,
        result ->
            callback.accept(
                result.isFailure() && result.getFailure().hasRoute()
                    ? Result.ofValue(result.getFailure().getRoute())
                    : result.map(ReadableRange::getRoute)));
  }

  private int selectNearestReplica(Route route) {
    if (route.getFollowerIdsList().contains(context.identity().getBrokerId())) {
      return context.identity().getBrokerId();
    }
    String datacenter = context.membership().getLocalMember().info().getDatacenter();
    return ReplicaLocator.findReplicaId(context.membership(), route, datacenter)
        .orElse(route.getLeaderId());
  }

  private boolean isLocal(int brokerId) {
    return brokerId == context.identity().getBrokerId();
  }
}
