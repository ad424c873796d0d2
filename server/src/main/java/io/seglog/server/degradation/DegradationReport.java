package io.seglog.server.degradation;

import io.seglog.membership.Member;
import io.seglog.protocol.message.Degradation;
import io.seglog.protocol.message.Problem;

/** Describes a degraded broker to an operator. */
public final class DegradationReport {
  private DegradationReport() {}

  public static Problem createProblem(Member member) {
    Degradation degradation = member.load().getDegradation();
    String suspectedPart;
    if (member.load().getUnconnectable()) {
      suspectedPart = "certificate, firewall and log";
    } else if (isDelayInWritePath(degradation)) {
      suspectedPart = "disk and CPU";
    } else {
      suspectedPart = "network and CPU";
    }
    return Problem.newBuilder()
        .setDescription(
            "broker %d is degraded, and hands over its load: %s"
                .formatted(member.getBrokerId(), formatEvidence(degradation)))
        .setRemedy(
            "check its %s; it takes load again by itself, or after a restart"
                .formatted(suspectedPart))
        .build();
  }

  /** Returns whether the probes mostly waited for the broker's data loops and disk. */
  static boolean isDelayInWritePath(Degradation degradation) {
    return 2 * degradation.getWriteWaitMillis() > degradation.getDelayMillis();
  }

  static String formatEvidence(Degradation degradation) {
    return "%d of %d peers measured a delay of %d ms (%d ms in its data loops and disk), against %d ms for other brokers"
        .formatted(
            degradation.getSlowObserverCount(),
            degradation.getObserverCount(),
            degradation.getDelayMillis(),
            degradation.getWriteWaitMillis(),
            degradation.getReferenceDelayMillis());
  }
}
