package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.Problem;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Finds live brokers that accept no new connection, which neither gossip nor Raft notices. */
final class ConnectionCheck {
  /** Successive checks of a larger cluster continue with the next brokers. */
  private static final int MAX_PROBE_COUNT = 64;

  private final BrokerCaller caller;
  private int nextMemberIndex;

  ConnectionCheck(BrokerCaller caller) {
    this.caller = caller;
  }

  /** The result has only a problem and stop blockers, if any connection fails. */
  void checkConnections(List<Integer> excludedIds, Consumer<Result<ClusterHealth>> callback) {
    FanOut.<Member, Optional<Integer>>collectValues(
        selectMembers(excludedIds),
        (member, done) ->
            caller
                .rpc()
                .callOnNewChannel(
                    Endpoint.ofControlLoop(member.info()),
                    ClientMethods.PING,
                    Empty.getDefaultInstance(),
                    BrokerCaller.TIMEOUT_NANOS,
                    result ->
                        done.accept(
                            result.isSuccess()
                                ? Optional.empty()
                                : Optional.of(member.getBrokerId()))),
        results -> {
          List<Integer> failedIds = results.stream().flatMap(Optional::stream).sorted().toList();
          callback.accept(Result.ofValue(createHealth(failedIds)));
        });
  }

  private List<Member> selectMembers(List<Integer> excludedIds) {
    List<Member> members =
        caller.membership().listMembers().stream()
            .filter(member ->
                member.liveness() == Liveness.ALIVE
                    && !caller.isLocal(member.getBrokerId())
                    && !excludedIds.contains(member.getBrokerId()))
            .toList();
    if (members.size() <= MAX_PROBE_COUNT) {
      return members;
    }
    int startIndex = nextMemberIndex % members.size();
    nextMemberIndex = startIndex + MAX_PROBE_COUNT;
    return IntStream.range(startIndex, nextMemberIndex)
        .mapToObj(index -> members.get(index % members.size()))
        .toList();
  }

  private ClusterHealth createHealth(List<Integer> failedIds) {
    if (failedIds.isEmpty()) {
      return ClusterHealth.getDefaultInstance();
    }
    Problem problem = createProblem(failedIds);
    ClusterHealth.Builder health = ClusterHealth.newBuilder().addProblems(problem);
    for (Member member : caller.membership().listMembers()) {
      if (!member.isDead() && !failedIds.equals(List.of(member.getBrokerId()))) {
        health.putStopBlockers(member.getBrokerId(), "there are " + problem.getDescription());
      }
    }
    return health.build();
  }

  private Problem createProblem(List<Integer> failedIds) {
    return Problem.newBuilder()
        .setDescription(
            "brokers to which a new connection fails: " + HealthReport.formatIds(failedIds))
        .setRemedy(
            "check the certificates' expiry, the firewall and the logs, there and on broker %d"
                .formatted(caller.membership().getLocalMember().getBrokerId()))
        .build();
  }
}
