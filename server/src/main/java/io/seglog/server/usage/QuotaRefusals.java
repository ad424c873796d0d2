package io.seglog.server.usage;

import io.seglog.membership.gossip.table.SettingTable;
import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicPrefixes;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.QuotaCheck;
import io.seglog.protocol.message.UsageTables;
import io.seglog.runtime.Clock;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this broker's leaders refuse the topics whose storage quota is reached. They refuse
 * retryably if it may be reached, which holds for every quota while no recent result has arrived.
 */
final class QuotaRefusals {
  private static final Logger LOG = LoggerFactory.getLogger(QuotaRefusals.class);

  /** Outlasts the failure of the measuring broker, and a measurement that waits for it. */
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final int RETRY_DELAY_MILLIS = 100;

  /** An estimate is persisted again once it has changed by its quota divided by this. */
  private static final int PERSISTENCE_DIVISOR = 1000;

  private final Broker broker;
  private final SettingTable settings;
  private final Clock clock;
  private Map<String, Long> exceededBytesByPrefix = new TreeMap<>();
  private Map<String, Long> estimatedBytesByPrefix;
  private NavigableMap<String, Failure> refusalsByPrefix = new TreeMap<>();
  private Set<String> exceededPrefixes = Set.of();
  private long estimateTimestampMillis;
  private long leaseEndNanos;

  QuotaRefusals(Broker broker) {
    this.broker = broker;
    settings = broker.controlLoop().membership().getSettingTable();
    clock = broker.controlLoop().environment().clock();
    estimatedBytesByPrefix = new TreeMap<>(settings.getQuotaEstimates());
    estimateTimestampMillis = settings.getQuotaEstimateTimestampMillis();
    leaseEndNanos = clock.getNanoTime();
  }

  /** Returns the last known estimates, also after a restart or the end of the lease. */
  UsageTables getStoredEstimates() {
    return UsageTables.newBuilder()
        .setStoredEstimates(UsageSums.createTable(estimatedBytesByPrefix))
        .setStoredEstimateTimestampMillis(estimateTimestampMillis)
        .build();
  }

  long getEstimateTimestampMillis() {
    return estimateTimestampMillis;
  }

  boolean hasNewerEstimates(QuotaCheck check) {
    return estimateTimestampMillis > check.getEstimateTimestampMillis();
  }

  /** Returns whether the result of {@code check} lacks a quota that is reached here. */
  boolean wouldEndRefusal(QuotaCheck check) {
    Map<String, Long> newBytesByPrefix = indexEstimates(check);
    return check.hasExceededQuotas()
        && settings.getView().quotaBytesByPrefix().entrySet().stream()
            .anyMatch(quota ->
                estimatedBytesByPrefix.getOrDefault(quota.getKey(), 0L) >= quota.getValue()
                    && newBytesByPrefix.getOrDefault(quota.getKey(), 0L) < quota.getValue());
  }

  private static Map<String, Long> indexEstimates(QuotaCheck check) {
    return UsageSums.indexStoredBytes(check.getEstimates());
  }

  private boolean hasLease() {
    return clock.getNanoTime() - leaseEndNanos < 0;
  }

  void renewLease() {
    leaseEndNanos = clock.getNanoTime() + LEASE_NANOS;
  }

  void checkLease() {
    if (!hasLease()) {
      updateRefusals();
    }
  }

  void applyResult(QuotaCheck check) {
    exceededBytesByPrefix = UsageSums.indexStoredBytes(check.getExceededQuotas());
    estimatedBytesByPrefix = indexEstimates(check);
    estimateTimestampMillis = check.getEstimateTimestampMillis();
    renewLease();
    applySettings();
  }

  void applySettings() {
    Map<String, Long> limitBytesByPrefix = settings.getView().quotaBytesByPrefix();
    exceededBytesByPrefix.keySet().retainAll(limitBytesByPrefix.keySet());
    estimatedBytesByPrefix.keySet().retainAll(limitBytesByPrefix.keySet());
    if (!limitBytesByPrefix.keySet().containsAll(settings.getQuotaEstimates().keySet())
        || limitBytesByPrefix.entrySet().stream()
            .anyMatch(quota -> needsPersistence(quota.getKey(), quota.getValue()))) {
      settings.setQuotaEstimates(new TreeMap<>(estimatedBytesByPrefix), estimateTimestampMillis);
    }
    updateRefusals();
  }

  private boolean needsPersistence(String prefix, long limitBytes) {
    long persistedBytes = settings.getQuotaEstimates().getOrDefault(prefix, 0L);
    long estimatedBytes = estimatedBytesByPrefix.getOrDefault(prefix, 0L);
    return Math.abs(estimatedBytes - persistedBytes) > limitBytes / PERSISTENCE_DIVISOR
        || (estimatedBytes >= limitBytes) != (persistedBytes >= limitBytes);
  }

  private void updateRefusals() {
    var exceeded = new TreeMap<String, Failure>();
    var refusals = new TreeMap<String, Failure>();
    boolean current = hasLease();
    // In this order, a prefix follows those that contain it.
    settings
        .getView()
        .quotaBytesByPrefix()
        .forEach((prefix, limitBytes) -> {
          Long storedBytes = exceededBytesByPrefix.get(prefix);
          if (!current) {
            refusals.put(
                prefix, createRetryableRefusal(prefix, "the leader has no recent measurement"));
          } else if (storedBytes != null && storedBytes >= limitBytes) {
            exceeded.put(
                prefix,
                Failures.create(
                    ErrorCode.STORAGE_QUOTA_EXCEEDED,
                    "the topics with prefix %s store %d bytes, and their storage quota is %d bytes; delete or trim topics, or lower their retention"
                        .formatted(Failures.quoteText(prefix), storedBytes, limitBytes)));
          } else if (estimatedBytesByPrefix.getOrDefault(prefix, 0L) >= limitBytes
              && TopicPrefixes.findLongestPrefix(exceeded.navigableKeySet(), prefix) == null) {
            refusals.put(
                prefix,
                createRetryableRefusal(
                    prefix,
                    "the estimate is at least limitBytes=%d, and no complete measurement has confirmed it"
                        .formatted(limitBytes)));
          }
        });
    Set<String> uncertainPrefixes = Set.copyOf(refusals.keySet());
    refusals.putAll(exceeded);
    if (!exceeded.keySet().equals(exceededPrefixes)
        || !refusals.keySet().equals(refusalsByPrefix.keySet())) {
      exceededPrefixes = exceeded.keySet();
      LOG.info(
          "topic prefixes at their storage quota: {}; awaiting a measurement: {}",
          exceededPrefixes,
          uncertainPrefixes);
    }
    if (!refusals.equals(refusalsByPrefix)) {
      refusalsByPrefix = refusals;
      for (DataLoop loop : broker.dataLoops()) {
        loop.getEventLoop().execute(() -> loop.replication().setQuotaRefusals(refusals));
      }
    }
  }

  private static Failure createRetryableRefusal(String prefix, String cause) {
    return Failures.createOverloaded(
        "the topics with prefix %s may have reached their storage quota: %s"
            .formatted(Failures.quoteText(prefix), cause),
        RETRY_DELAY_MILLIS);
  }
}
