package io.seglog.metadata.admin;

import io.seglog.membership.Member;
import io.seglog.membership.MemberView;
import io.seglog.membership.Membership;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.PingResponse;
import io.seglog.runtime.Clock;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Answers with the median of this broker's wall clock and those of two peers, so that one wrong
 * clock does not become a client's issue time. Without both readings, the local clock counts.
 */
final class ClusterTimeRequest {
  private static final int PEER_COUNT = 2;
  private static final long PING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A peer within this offset confirms the local clock, so the other one is not awaited. */
  private static final long MAX_CONFIRMING_OFFSET_MILLIS = 1000;

  private static final MemberView<List<Member>> PEERS =
      new MemberView<>(MemberView.Scope.LIVENESS, ClusterTimeRequest::selectPeers);

  private final RpcNode rpc;
  private final RpcCall<Empty, PingResponse> call;
  private final Clock clock;
  private final List<Long> offsetsMillis = new ArrayList<>(List.of(0L));
  private boolean isAnswered;

  ClusterTimeRequest(RpcNode rpc, RpcCall<Empty, PingResponse> call) {
    this.rpc = rpc;
    this.call = call;
    clock = rpc.getEnvironment().clock();
  }

  void pingPeers(Membership membership) {
    List<Member> peers = membership.getView(PEERS);
    if (peers.size() < PEER_COUNT) {
      sendTime(0);
      return;
    }
    for (Member peer : peers) {
      rpc.call(
          Endpoint.ofControlLoop(peer.info()),
          ClientMethods.PING,
          Empty.getDefaultInstance(),
          PING_TIMEOUT_NANOS,
          this::handleReading);
    }
  }

  /**
   * The brokers of one host share its clock, so another host supplies both peers only if no other
   * broker is alive. The peers follow the local broker id, so that no two clocks decide for all.
   */
  private static List<Member> selectPeers(Membership membership) {
    Member local = membership.getLocalMember();
    List<Member> candidates =
        membership.listMembers().stream()
            .filter(member -> member.liveness() == Liveness.ALIVE)
            .filter(member -> member.getBrokerId() != local.getBrokerId())
            .sorted(Comparator.comparing(member -> member.getBrokerId() < local.getBrokerId()))
            .toList();
    var firstMembersByHost = new LinkedHashMap<String, Member>();
    candidates.forEach(member -> firstMembersByHost.putIfAbsent(member.info().getHost(), member));
    Member localHostMember = firstMembersByHost.remove(local.info().getHost());
    return Stream.of(
            firstMembersByHost.values().stream(),
            Stream.ofNullable(localHostMember),
            candidates.stream())
        .flatMap(members -> members)
        .distinct()
        .limit(PEER_COUNT)
        .toList();
  }

  private void handleReading(Result<PingResponse> result) {
    long offsetMillis =
        result.isSuccess() ? result.getValue().getEpochMillis() - clock.getEpochMillis() : 0;
    offsetsMillis.add(offsetMillis);
    if (Math.abs(offsetMillis) <= MAX_CONFIRMING_OFFSET_MILLIS) {
      sendTime(0);
    } else if (offsetsMillis.size() > PEER_COUNT) {
      offsetsMillis.sort(null);
      sendTime(offsetsMillis.get(1));
    }
  }

  private void sendTime(long offsetMillis) {
    if (!isAnswered) {
      isAnswered = true;
      call.sendResponse(
          PingResponse.newBuilder().setEpochMillis(clock.getEpochMillis() + offsetMillis).build());
    }
  }
}
