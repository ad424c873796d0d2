package io.seglog.server.balancing;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.MoveLoadRequest;
import io.seglog.protocol.message.MoveLoadRequest.Role;
import io.seglog.protocol.message.MoveLoadResponse;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.server.Broker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Asks peers to move load to or from this broker while it is far from their mean. Only this broker
 * asks for itself, one peer at a time, so stale gossip cannot make many leaders overload it at
 * once.
 */
public final class LoadBalancer {
  private static final RpcMethod<MoveLoadRequest, MoveLoadResponse> MOVE_LOAD =
      new RpcMethod<>(MessageType.MOVE_LOAD, MoveLoadRequest.parser(), MoveLoadResponse.parser());
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_REQUESTS_PER_ROUND = 8;
  private static final long MIN_MEAN_BYTES_PER_SECOND = 256;
  private static final double TOLERATED_SHARE_OF_MEAN = 0.15;

  /** Random arrivals of 600-byte batches vary a smoothed rate by about 13 times its square root. */
  private static final double NOISE_FACTOR = 40;

  /** Even at a low rate, a broker with less than this share of the mean is not merely unlucky. */
  private static final double MIN_SHARE_OF_MEAN = 0.1;

  private final RpcNode rpc;
  private final MembershipService membership;
  private final LoadMover mover;
  private final Role role;
  private int lastDirection;

  private LoadBalancer(Broker broker, LoadMover mover, Role role) {
    this.mover = mover;
    this.role = role;
    rpc = broker.controlLoop().rpc();
    membership = broker.controlLoop().membership();
  }

  public static void startBalancing(Broker broker) {
    var mover = new LoadMover(broker);
    broker
        .controlLoop()
        .rpc()
        .registerMethod(MOVE_LOAD, call -> mover.moveLoad(call.getRequest(), call::sendResult));
    var leaderBalancer = new LoadBalancer(broker, mover, Role.LEADER);
    var followerBalancer = new LoadBalancer(broker, mover, Role.FOLLOWER);
    scheduleRound(broker.getEventLoop(), leaderBalancer, followerBalancer);
  }

  private static void scheduleRound(
      EventLoop eventLoop, LoadBalancer leaderBalancer, LoadBalancer followerBalancer) {
    eventLoop.schedule(
        CHECK_INTERVAL_NANOS,
        () ->
            leaderBalancer.runRound(
                0,
                leaderChange ->
                    followerBalancer.runRound(
                        leaderChange,
                        _ -> scheduleRound(eventLoop, leaderBalancer, followerBalancer))));
  }

  /** Reports the change that it caused. {@code pendingChange} is not yet in the measured load. */
  private void runRound(long pendingChange, LongConsumer callback) {
    Member local = membership.getLocalMember();
    List<Member> peers =
        membership.getPlacement().listPeers().stream().filter(Member::acceptsSegments).toList();
    long load = MovePlanner.getLoad(local, role) + pendingChange;
    long meanLoad = computeMeanLoad(local, peers);
    int direction =
        local.acceptsSegments() && isImbalanced(load, meanLoad) ? Long.signum(meanLoad - load) : 0;
    // Acting on every second check also lets the smoothed rates settle after a move.
    if (direction == 0 || direction != lastDirection) {
      lastDirection = direction;
      callback.accept(0);
      return;
    }
    lastDirection = 0;
    var leaders = new ArrayList<>(role == Role.LEADER && direction < 0 ? List.of(local) : peers);
    Collections.shuffle(leaders, rpc.getEnvironment().random());
    if (role == Role.LEADER) {
      leaders.sort(Comparator.comparingLong(leader -> -MovePlanner.getLoad(leader, role)));
    }
    sendRequests(
        leaders.stream().limit(MAX_REQUESTS_PER_ROUND).iterator(),
        load,
        meanLoad,
        finalLoad -> callback.accept(finalLoad - load));
  }

  private void sendRequests(
      Iterator<Member> leaders, long load, long meanLoad, LongConsumer callback) {
    if (!leaders.hasNext() || Math.abs(meanLoad - load) < meanLoad / 20) {
      callback.accept(load);
      return;
    }
    // A gain is spread over several leaders, so that none of them becomes underloaded in turn.
    var request =
        MoveLoadRequest.newBuilder()
            .setRequesterId(membership.getLocalMember().getBrokerId())
            .setRole(role)
            .setRequesterBytesPerSecond(load)
            .setChangeBytesPerSecond(Math.min(meanLoad - load, meanLoad / 2))
            .build();
    Consumer<Result<MoveLoadResponse>> nextStep =
        result ->
            sendRequests(
                leaders,
                load + (result.isSuccess() ? result.getValue().getChangeBytesPerSecond() : 0),
                meanLoad,
                callback);
    Member leader = leaders.next();
    if (leader.getBrokerId() == request.getRequesterId()) {
      mover.moveLoad(request, nextStep);
    } else {
      rpc.call(
          Endpoint.ofControlLoop(leader.info()),
          MOVE_LOAD,
          request,
          CHECK_INTERVAL_NANOS,
          nextStep);
    }
  }

  /** Each data center holds one replica of every segment, so total load is compared within it. */
  private long computeMeanLoad(Member local, List<Member> peers) {
    return (long)
        Stream.concat(Stream.of(local), peers.stream())
            .filter(member ->
                role == Role.LEADER
                    || member.info().getDatacenter().equals(local.info().getDatacenter()))
            .mapToLong(member -> MovePlanner.getLoad(member, role))
            .average()
            .orElseThrow();
  }

  private static boolean isImbalanced(long load, long meanLoad) {
    double mean = (double) meanLoad;
    double tolerance = Math.max(TOLERATED_SHARE_OF_MEAN * mean, NOISE_FACTOR * Math.sqrt(mean));
    return meanLoad >= MIN_MEAN_BYTES_PER_SECOND
        && (Math.abs((double) load - mean) > tolerance || (double) load < MIN_SHARE_OF_MEAN * mean);
  }
}
