package io.seglog.server.usage;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.CollectUsageRequest;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.QuotaCheck;
import io.seglog.protocol.message.UsageTables;
import io.seglog.server.Broker;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Measures the storage quotas. While quotas exist, the live broker with the lowest id does that,
 * and each of its checks carries its last result. So does a broker that gets no check.
 */
final class QuotaMonitor {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Exceeds the interval plus the longest measurement. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(6);

  /** Exceeds the age of the result in a check that arrives within its timeout. */
  private static final long MAX_CHECK_AGE_MILLIS = 4000;

  /** Spreads the timeouts, so that the first broker's check precedes most of the others. */
  private static final long JITTER_NANOS_PER_MEMBER = TimeUnit.MILLISECONDS.toNanos(2);

  private final Broker broker;
  private final MembershipService membership;
  private final UsageCollector collector;
  private final QuotaRefusals refusals;
  private final long startEpochMillis;

  /** Empty unless this broker has a recent result of its own. */
  private final Map<String, QuotaEstimate> estimatesByPrefix = new TreeMap<>();

  /** The estimates of another measuring broker, which may reach what this one does not. */
  private Map<String, Long> peerBytesByPrefix = Map.of();

  /**
   * The timestamp of the last complete result, or else of the stored estimates from which the
   * measurements started. Either supersedes older estimates of another measuring broker.
   */
  private long minPeerTimestampMillis;

  private List<Integer> missingBrokerIds = List.of();
  private long resultStartNanos;
  private long estimateTimestampMillis;
  private boolean resultMayBePartitioned;

  /**
   * Such a result reports no quota as exceeded, so sending it would end other brokers' refusals.
   */
  private boolean firstResultUnconfirmed;

  /** The time from which this broker measures although it is not the first one. */
  private long takeoverNanos;

  /** Of successive remote checks without a result, only the first postpones the takeover. */
  private boolean lastRemoteCheckHadNoResult;

  /** The sender of the last applied result, and the time of its arrival. */
  private @Nullable Integer resultSenderId;

  private long resultArrivalNanos;
  private boolean waitedForReadiness = true;
  private boolean running;

  QuotaMonitor(Broker broker, UsageCollector collector) {
    this.broker = broker;
    this.collector = collector;
    membership = broker.controlLoop().membership();
    refusals = new QuotaRefusals(broker);
    startEpochMillis = broker.controlLoop().environment().clock().getEpochMillis();
  }

  /** Call this at the start, and after each change of the cluster's settings. */
  void applySettings() {
    estimatesByPrefix.keySet().retainAll(getLimitBytesByPrefix().keySet());
    if (!running && areAllQuotasNew()) {
      // The first quota applies from its first measurement, and refuses nothing before it.
      refusals.renewLease();
      postponeTakeover(SILENCE_TIMEOUT_NANOS);
    }
    refusals.applySettings();
    if (!running) {
      checkQuotas();
    }
  }

  /** Returns whether applying {@code check} would do lasting harm if it was delayed. */
  boolean needsSenderConfirmation(QuotaCheck check) {
    return refusals.wouldEndRefusal(check)
        || (check.hasEstimates()
            && refusals.getEstimateTimestampMillis() - check.getEstimateTimestampMillis()
                > MAX_CHECK_AGE_MILLIS
            && !check.getMissingBrokerIdsList().contains(getBrokerId()));
  }

  /** Returns the stored estimates, unless those of {@code check} supersede them. */
  UsageTables applyCheck(QuotaCheck check) {
    Integer senderId = check.hasSenderId() ? check.getSenderId() : null;
    boolean local = senderId != null && senderId == getBrokerId();
    if (check.getMissingBrokerIdsList().contains(getBrokerId())) {
      return refusals.hasNewerEstimates(check)
          ? refusals.getStoredEstimates()
          : UsageTables.getDefaultInstance();
    }
    if (!local) {
      if (check.hasExceededQuotas() || !lastRemoteCheckHadNoResult) {
        postponeTakeover(SILENCE_TIMEOUT_NANOS);
      }
      lastRemoteCheckHadNoResult = !check.hasExceededQuotas();
    }
    if (!check.hasExceededQuotas() || (senderId != null && hasResultOfLowerId(senderId))) {
      return refusals.getStoredEstimates();
    }
    resultSenderId = senderId;
    resultArrivalNanos = getNanoTime();
    refusals.applyResult(check);
    return UsageTables.getDefaultInstance();
  }

  /** Of two measuring brokers, the one with the lower id decides wherever its checks arrive. */
  private boolean hasResultOfLowerId(int senderId) {
    if (resultSenderId == null
        || resultSenderId >= senderId
        || getNanoTime() - resultArrivalNanos >= SILENCE_TIMEOUT_NANOS) {
      return false;
    }
    Member sender = membership.findMember(resultSenderId);
    return sender != null && sender.liveness() == Liveness.ALIVE;
  }

  /** Returns whether quotas exist, and all were set while this process was running. */
  private boolean areAllQuotasNew() {
    return !getLimitBytesByPrefix().isEmpty()
        && membership.isReady()
        && membership.getSettingTable().listSettings().stream()
            .filter(setting -> setting.getKind() == ClusterSetting.Kind.STORAGE_QUOTA)
            .allMatch(setting ->
                setting.getValue().isEmpty() || setting.getVersion() >= startEpochMillis);
  }

  private Map<String, Long> getLimitBytesByPrefix() {
    return membership.getClusterSettings().quotaBytesByPrefix();
  }

  private int getBrokerId() {
    return broker.context().identity().getBrokerId();
  }

  private long getNanoTime() {
    return broker.controlLoop().environment().clock().getNanoTime();
  }

  private void postponeTakeover(long delayNanos) {
    long maxJitterNanos = JITTER_NANOS_PER_MEMBER * membership.getMemberCount();
    takeoverNanos =
        getNanoTime()
            + delayNanos
            + broker.controlLoop().environment().random().nextLong(maxJitterNanos + 1);
    waitedForReadiness = false;
  }

  private void checkQuotas() {
    running = !getLimitBytesByPrefix().isEmpty();
    if (!running) {
      return;
    }
    refusals.checkLease();
    if (!collector.isReady()) {
      waitedForReadiness = true;
      broker.getEventLoop().schedule(POLL_NANOS, this::checkQuotas);
      return;
    }
    if (waitedForReadiness) {
      postponeTakeover(0);
    }
    long startNanos = getNanoTime();
    if (startNanos - resultStartNanos > SILENCE_TIMEOUT_NANOS) {
      estimatesByPrefix.clear();
    }
    if (startNanos - takeoverNanos >= 0 || isFirstLiveBroker()) {
      collector.collectUsage(
          CollectUsageRequest.newBuilder().setQuotaCheck(createCheck()),
          List.of(),
          tables -> handleMeasurement(tables, startNanos));
    } else {
      broker
          .getEventLoop()
          .schedule(Math.min(INTERVAL_NANOS, takeoverNanos - startNanos), this::checkQuotas);
    }
  }

  private boolean isFirstLiveBroker() {
    return membership.listMembers().stream()
        .filter(member -> member.liveness() == Liveness.ALIVE)
        .limit(1)
        .anyMatch(member -> member.getBrokerId() == getBrokerId());
  }

  private QuotaCheck createCheck() {
    var check =
        QuotaCheck.newBuilder()
            .setSenderId(getBrokerId())
            .addAllPrefixes(getLimitBytesByPrefix().keySet());
    if (!estimatesByPrefix.isEmpty() && !firstResultUnconfirmed) {
      var exceeded = new TreeMap<String, Long>();
      var estimated = new TreeMap<String, Long>();
      estimatesByPrefix.forEach((prefix, estimate) -> {
        estimated.put(
            prefix,
            Math.max(estimate.getEstimatedBytes(), peerBytesByPrefix.getOrDefault(prefix, 0L)));
        if (estimate.getStoredBytes()
            >= getLimitBytesByPrefix().getOrDefault(prefix, Long.MAX_VALUE)) {
          exceeded.put(prefix, estimate.getStoredBytes());
        }
      });
      check
          .setExceededQuotas(UsageSums.createTable(exceeded))
          .setEstimates(UsageSums.createTable(estimated))
          .setEstimateTimestampMillis(estimateTimestampMillis)
          .addAllMissingBrokerIds(missingBrokerIds);
    }
    return check.build();
  }

  private void handleMeasurement(UsageTables tables, long startNanos) {
    QuotaCheck previous = createCheck();
    List<Member> members =
        membership.listMembers().stream()
            .filter(member -> !membership.isLost(member.identity()))
            .toList();
    Set<Integer> unansweredIds = Set.copyOf(tables.getMissingBrokerIdsList());
    Set<Integer> answeredIds =
        members.stream()
            .filter(member -> !member.isDead() && !unansweredIds.contains(member.getBrokerId()))
            .map(Member::getBrokerId)
            .collect(Collectors.toSet());
    Set<Integer> missingShardIds = Set.copyOf(tables.getMissingShardIdsList());
    var coverage =
        new QuotaEstimate.Coverage(
            answeredIds,
            missingShardIds,
            unansweredIds.isEmpty() && missingShardIds.isEmpty(),
            2 * answeredIds.size() > members.size());
    if (resultMayBePartitioned
        && tables.getStoredEstimateTimestampMillis() > estimateTimestampMillis) {
      // The other side of the partition had the majority, so its estimates replace these.
      estimatesByPrefix.clear();
    }
    boolean firstResult = estimatesByPrefix.isEmpty();
    if (firstResult) {
      estimateTimestampMillis = tables.getStoredEstimateTimestampMillis();
      minPeerTimestampMillis = estimateTimestampMillis;
    }
    boolean unconfirmed = addSamples(tables, coverage);
    firstResultUnconfirmed = firstResult && unconfirmed;
    peerBytesByPrefix =
        coverage.complete() || tables.getStoredEstimateTimestampMillis() < minPeerTimestampMillis
            ? Map.of()
            : UsageSums.indexStoredBytes(tables.getStoredEstimates());
    resultMayBePartitioned = coverage.mayBePartitioned();
    if (resultMayBePartitioned) {
      // A broker that is dead from this side may have newer estimates, which it must keep.
      missingBrokerIds =
          members.stream()
              .map(Member::getBrokerId)
              .filter(id -> !answeredIds.contains(id))
              .toList();
    } else {
      missingBrokerIds = tables.getMissingBrokerIdsList();
      estimateTimestampMillis =
          Math.max(
              estimateTimestampMillis + 1,
              broker.controlLoop().environment().clock().getEpochMillis());
    }
    if (coverage.complete()) {
      minPeerTimestampMillis = estimateTimestampMillis;
    }
    resultStartNanos = startNanos;
    boolean changed = !listRefusedPrefixes(previous).equals(listRefusedPrefixes(createCheck()));
    boolean urgent = unconfirmed || changed || !previous.hasExceededQuotas();
    // The interval includes this measurement, so that a slow source does not also delay the next.
    long remainingNanos = Math.max(0, INTERVAL_NANOS - (getNanoTime() - startNanos));
    broker.getEventLoop().schedule(urgent ? 0 : remainingNanos, this::checkQuotas);
  }

  /** Returns whether an estimate needs a second measurement. */
  private boolean addSamples(UsageTables tables, QuotaEstimate.Coverage coverage) {
    Map<String, Long> stored = UsageSums.indexStoredBytes(tables.getQuotas());
    Map<String, Long> sealing = UsageSums.indexStoredBytes(tables.getSealingQuotas());
    Map<String, Long> leaderless = UsageSums.indexStoredBytes(tables.getLeaderlessQuotas());
    Map<String, Long> previous = UsageSums.indexStoredBytes(tables.getStoredEstimates());
    Map<String, Long> unmeasured = UsageSums.indexStoredBytes(UsageSums.sumUnmeasuredSeals(tables));
    Map<String, Long> recovered =
        UsageSums.indexStoredBytes(UsageSums.sumMeasuredRecoveries(tables));
    boolean unconfirmed = false;
    for (Map.Entry<String, Long> quota : getLimitBytesByPrefix().entrySet()) {
      String prefix = quota.getKey();
      var sample =
          new QuotaEstimate.Sample(
              coverage,
              stored.getOrDefault(prefix, 0L),
              sealing.getOrDefault(prefix, 0L),
              leaderless.getOrDefault(prefix, 0L));
      QuotaEstimate estimate = estimatesByPrefix.get(prefix);
      if (estimate == null) {
        estimate = new QuotaEstimate(previous.getOrDefault(prefix, 0L), sample);
        estimatesByPrefix.put(prefix, estimate);
      } else {
        estimate.addSample(
            sample, unmeasured.getOrDefault(prefix, 0L), recovered.getOrDefault(prefix, 0L));
      }
      unconfirmed |= estimate.needsConfirmation(quota.getValue());
    }
    return unconfirmed;
  }

  /** Returns the prefixes that {@code check} reports as exceeded, and those that may be. */
  private List<Set<String>> listRefusedPrefixes(QuotaCheck check) {
    Map<String, Long> estimated = UsageSums.indexStoredBytes(check.getEstimates());
    getLimitBytesByPrefix()
        .forEach((prefix, limitBytes) ->
            estimated.computeIfPresent(prefix, (_, bytes) -> bytes >= limitBytes ? bytes : null));
    return List.of(
        UsageSums.indexStoredBytes(check.getExceededQuotas()).keySet(), estimated.keySet());
  }
}
