package io.seglog.server.usage;

import static java.util.Objects.requireNonNullElse;

import io.seglog.membership.Membership;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.CollectUsageRequest;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.QuotaCheck;
import io.seglog.protocol.message.Usage;
import io.seglog.protocol.message.UsageTable;
import io.seglog.protocol.message.UsageTables;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this broker's leaders refuse the topics whose storage quota is reached. While quotas exist,
 * the live broker with the lowest id measures them, and each of its checks carries its last result.
 * That role has no durable state, and no append waits for it.
 */
final class QuotaMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(QuotaMonitor.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Outlasts a failover. After that, a failed shard no longer blocks the topics of others. */
  private static final int MAX_INCOMPLETE_CHECK_COUNT = 10;

  private final Broker broker;
  private final Membership membership;
  private final UsageCollector collector;

  /** The stored bytes of each exceeded quota. Null until this process has a result. */
  private @Nullable Map<String, Long> exceededBytesByPrefix;

  private Set<String> unconfirmedPrefixes = Set.of();
  private NavigableMap<String, Failure> refusalsByPrefix = new TreeMap<>();
  private int incompleteCheckCount;
  private boolean running;

  QuotaMonitor(Broker broker, UsageCollector collector) {
    this.broker = broker;
    this.collector = collector;
    membership = broker.controlLoop().membership();
  }

  static Map<String, Long> indexStoredBytes(UsageTable table) {
    var storedBytesByPrefix = new TreeMap<String, Long>();
    table
        .getRowsList()
        .forEach(row -> storedBytesByPrefix.put(row.getName(), row.getStoredBytes()));
    return storedBytesByPrefix;
  }

  /** Call this at the start, and after each change of the cluster's settings. */
  void applySettings() {
    updateRefusals();
    if (!running) {
      checkQuotas();
    }
  }

  void applyCheck(QuotaCheck check) {
    if (check.hasExceededQuotas()) {
      exceededBytesByPrefix = indexStoredBytes(check.getExceededQuotas());
      updateRefusals();
    }
  }

  private Map<String, Long> getLimitBytesByPrefix() {
    return membership.getClusterSettings().quotaBytesByPrefix();
  }

  private void checkQuotas() {
    running = !getLimitBytesByPrefix().isEmpty();
    if (!running) {
      exceededBytesByPrefix = null;
    } else if (collector.isReady() && isFirstLiveBroker()) {
      collector.collectUsage(
          CollectUsageRequest.newBuilder().setQuotaCheck(createCheck()),
          List.of(),
          this::handleMeasurement);
    } else {
      broker.getEventLoop().schedule(INTERVAL_NANOS, this::checkQuotas);
    }
  }

  private boolean isFirstLiveBroker() {
    return membership.listMembers().stream()
        .filter(member -> member.liveness() == Liveness.ALIVE && member.isUpgraded())
        .limit(1)
        .anyMatch(member -> member.getBrokerId() == broker.context().identity().getBrokerId());
  }

  private QuotaCheck createCheck() {
    var check = QuotaCheck.newBuilder();
    if (exceededBytesByPrefix != null) {
      UsageTable.Builder table = check.getExceededQuotasBuilder();
      exceededBytesByPrefix.forEach((prefix, storedBytes) ->
          table.addRows(Usage.newBuilder().setName(prefix).setStoredBytes(storedBytes)));
    }
    return check.build();
  }

  private void handleMeasurement(UsageTables tables) {
    boolean complete = tables.getMissingBrokerIdsCount() + tables.getMissingShardIdsCount() == 0;
    incompleteCheckCount =
        complete ? 0 : Math.min(incompleteCheckCount, MAX_INCOMPLETE_CHECK_COUNT) + 1;
    Map<String, Long> previous = requireNonNullElse(exceededBytesByPrefix, Map.of());
    Map<String, Long> measured = indexStoredBytes(tables.getQuotas());
    boolean keepsResults = !complete && incompleteCheckCount <= MAX_INCOMPLETE_CHECK_COUNT;
    if (keepsResults) {
      previous.forEach((prefix, storedBytes) -> measured.merge(prefix, storedBytes, Math::max));
    }
    var exceeded = new TreeMap<String, Long>();
    var unconfirmed = new TreeSet<String>();
    getLimitBytesByPrefix()
        .forEach((prefix, limitBytes) -> {
          long storedBytes = measured.getOrDefault(prefix, 0L);
          if (storedBytes < limitBytes) {
            return;
          }
          // One measurement can count a segment twice, if it is sealed between two brokers'
          // answers.
          if (previous.containsKey(prefix) || unconfirmedPrefixes.contains(prefix)) {
            exceeded.put(prefix, storedBytes);
          } else {
            unconfirmed.add(prefix);
          }
        });
    if (exceededBytesByPrefix != null || !exceeded.isEmpty() || unconfirmed.isEmpty()) {
      exceededBytesByPrefix = exceeded;
    }
    // A check that misses a broker does not disprove the previous one.
    if (keepsResults) {
      unconfirmedPrefixes.stream()
          .filter(prefix -> !exceeded.containsKey(prefix))
          .forEach(unconfirmed::add);
    }
    unconfirmedPrefixes = unconfirmed;
    boolean unchanged = unconfirmed.isEmpty() && exceeded.keySet().equals(previous.keySet());
    broker.getEventLoop().schedule(unchanged ? INTERVAL_NANOS : 0, this::checkQuotas);
  }

  private void updateRefusals() {
    var refusals = new TreeMap<String, Failure>();
    requireNonNullElse(exceededBytesByPrefix, Map.<String, Long>of())
        .forEach((prefix, storedBytes) -> {
          Long limitBytes = getLimitBytesByPrefix().get(prefix);
          if (limitBytes != null && storedBytes >= limitBytes) {
            refusals.put(
                prefix,
                Failures.create(
                    ErrorCode.STORAGE_QUOTA_EXCEEDED,
                    "the topics with prefix %s store %d bytes, and their storage quota is %d bytes; delete or trim topics, or lower their retention"
                        .formatted(Failures.quoteText(prefix), storedBytes, limitBytes)));
          }
        });
    if (!refusals.keySet().equals(refusalsByPrefix.keySet())) {
      LOG.info("topic prefixes at their storage quota: {}", refusals.keySet());
    }
    if (!refusals.equals(refusalsByPrefix)) {
      refusalsByPrefix = refusals;
      for (DataLoop loop : broker.dataLoops()) {
        loop.getEventLoop().execute(() -> loop.replication().setQuotaRefusals(refusals));
      }
    }
  }
}
