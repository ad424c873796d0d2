package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.ClusterHealthRequest;
import io.seglog.protocol.message.Problem;
import io.seglog.runtime.loop.FanOut;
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
  private final VoterLinkCheck linkCheck;
  private final SharedHealthCheck sharedCheck =
      new SharedHealthCheck(Runnable::run, this::checkHealth);

  ConfirmedHealth(
      MembershipService membership,
      ClusterHealthService healthService,
      ConnectionCheck connectionCheck,
      VoterLinkCheck linkCheck) {
    this.linkCheck = linkCheck;
    this.membership = membership;
    this.healthService = healthService;
    this.connectionCheck = connectionCheck;
  }

  /** Requests that arrive during a check share the next one, which bounds the new connections. */
  void getHealth(ClusterHealthRequest request, Consumer<Result<ClusterHealth>> callback) {
    sharedCheck.getHealth(request, callback);
  }

  private void checkHealth(ClusterHealthRequest request, Consumer<Result<ClusterHealth>> callback) {
    membership.findSilentBrokers(silentIds ->
        FanOut.<Consumer<Consumer<Result<ClusterHealth>>>, ClusterHealth>collectResults(
            List.of(
                done -> healthService.getHealth(request, done),
                done -> connectionCheck.checkConnections(silentIds, done),
                done -> linkCheck.checkLinks(request, silentIds, done)),
            Consumer::accept,
            result ->
                callback.accept(result.map(parts -> addSilence(mergeParts(parts), silentIds)))));
  }

  /** A broker keeps the stop blocker of the earliest part. */
  private static ClusterHealth mergeParts(List<ClusterHealth> parts) {
    var health = ClusterHealth.newBuilder();
    parts.forEach(health::mergeFrom);
    parts.reversed().forEach(part -> health.putAllStopBlockers(part.getStopBlockersMap()));
    return health.build();
  }

  private ClusterHealth addSilence(ClusterHealth health, List<Integer> silentIds) {
    if (silentIds.isEmpty()) {
      return health;
    }
    String description =
        "brokers [%s] did not answer a ping".formatted(HealthReport.formatIds(silentIds));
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
