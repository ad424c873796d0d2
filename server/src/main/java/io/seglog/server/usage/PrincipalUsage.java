package io.seglog.server.usage;

import io.seglog.protocol.message.Usage;
import io.seglog.replication.TrafficMeter;
import io.seglog.runtime.EventLoop;
import io.seglog.security.BrokerSecurity;
import io.seglog.security.policy.Grant;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * The usage of each principal on one broker. Records do not name their writer, so a principal's
 * stored bytes are those of the topics that its own rules let it write.
 */
final class PrincipalUsage {
  private final BrokerSecurity security;
  private volatile List<Usage> rates = List.of();

  PrincipalUsage(BrokerSecurity security, EventLoop eventLoop) {
    this.security = security;
    eventLoop.scheduleRepeating(
        TimeUnit.SECONDS.toNanos(TrafficMeter.WINDOW_SECONDS), this::endWindow);
  }

  /** Thread-safe. */
  UsageSums sumUsage(UsageSums topics) {
    var sums = new UsageSums();
    rates.forEach(sums::addRow);
    Map<String, List<Grant>> grantsByPrincipal = security.listTopicWriteGrants();
    var prefixes = new TreeSet<String>();
    grantsByPrincipal.values().stream()
        .flatMap(List::stream)
        .filter(Grant::isPrefix)
        .forEach(grant -> prefixes.add(grant.name()));
    UsageSums prefixSums = topics.sumByPrefix(prefixes);
    grantsByPrincipal.forEach((principal, grants) -> {
      long storedBytes =
          grants.stream()
              .filter(grant -> grants.stream().noneMatch(other -> isSuperset(other, grant)))
              .mapToLong(grant ->
                  (grant.isPrefix() ? prefixSums : topics).getRow(grant.name()).getStoredBytes())
              .sum();
      sums.addFigures(principal, storedBytes, 0, 0);
    });
    return sums;
  }

  private static boolean isSuperset(Grant first, Grant second) {
    return first.isPrefix() && !first.equals(second) && second.name().startsWith(first.name());
  }

  private void endWindow() {
    rates =
        security.listPrincipals().stream()
            .map(principal ->
                Usage.newBuilder()
                    .setName(principal.getName())
                    .setAppendBytesPerSecond(
                        principal.takeWrittenBytes() / TrafficMeter.WINDOW_SECONDS)
                    .setReadBytesPerSecond(principal.takeReadBytes() / TrafficMeter.WINDOW_SECONDS)
                    .build())
            .toList();
  }
}
