package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Problem;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Answers an operator's health request. Shards count replicas by gossip, which notices a silent
 * failure only after a second, so each broker that counts as alive must first answer a ping.
 */
final class ConfirmedHealth {
  private final MembershipService membership;
  private final ClusterHealthService healthService;
  private final ConnectionCheck connectionCheck;
  private final List<Consumer<Result<ClusterHealth>>> nextCallbacks = new ArrayList<>();
  private boolean checking;

  ConfirmedHealth(
      MembershipService membership,
      ClusterHealthService healthService,
      ConnectionCheck connectionCheck) {
    this.membership = membership;
    this.healthService = healthService;
    this.connectionCheck = connectionCheck;
  }

  /** Requests that arrive during a check share the next one, which bounds the new connections. */
  void getHealth(Consumer<Result<ClusterHealth>> callback) {
    nextCallbacks.add(callback);
    if (!checking) {
      startNextCheck();
    }
  }

  private void startNextCheck() {
    List<Consumer<Result<ClusterHealth>>> callbacks = List.copyOf(nextCallbacks);
    nextCallbacks.clear();
    checking = !callbacks.isEmpty();
    if (checking) {
      checkHealth(result -> {
        callbacks.forEach(callback -> callback.accept(result));
        startNextCheck();
      });
    }
  }

  private void checkHealth(Consumer<Result<ClusterHealth>> callback) {
    membership.findSilentBrokers(silentIds ->
        FanOut.<Consumer<Consumer<Result<ClusterHealth>>>, ClusterHealth>collectResults(
            List.of(
                healthService::getHealth,
                done -> connectionCheck.checkConnections(silentIds, done)),
            Consumer::accept,
            result ->
                callback.accept(
                    result.map(parts ->
                        addSilence(
                            parts.getFirst().toBuilder()
                                .mergeFrom(parts.getLast())
                                .putAllStopBlockers(parts.getFirst().getStopBlockersMap())
                                .build(),
                            silentIds)))));
  }

  private ClusterHealth addSilence(ClusterHealth health, List<Integer> silentIds) {
    if (silentIds.isEmpty()) {
      return health;
    }
    String description = "brokers %s did not answer a ping".formatted(silentIds);
    ClusterHealth.Builder builder =
        health.toBuilder()
            .addProblems(
                Problem.newBuilder()
                    .setDescription(description)
                    .setRemedy(
                        "repeat the command; if this persists, check the UDP traffic between"
                            + " brokers"));
    for (Member member : membership.listMembers()) {
      if (!member.isDead() && !health.containsStopBlockers(member.getBrokerId())) {
        builder.putStopBlockers(member.getBrokerId(), description);
      }
    }
    return builder.build();
  }
}
