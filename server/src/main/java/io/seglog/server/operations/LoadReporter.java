package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.metadata.MetadataSettings;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.replication.RangeLoad;
import io.seglog.runtime.Clock;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.server.Broker;
import io.seglog.storage.SegmentStore;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Publishes the broker's write rates and disk state through gossip. */
final class LoadReporter {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long MAX_JITTER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int WIDESPREAD_SHARE_DIVISOR = 3;

  /** By then, peers that became unconnectable at the same time have probed and reported it. */
  private static final long HANDOVER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final Broker broker;
  private final Clock clock;
  private final long gracePeriodNanos;
  private final SmoothedRate leaderRate = new SmoothedRate();
  private final SmoothedRate followerRate = new SmoothedRate();
  private final StarvationDetector starvation;
  private final MemorySampler memorySampler;
  private final WriteDelayProbe delayProbe;
  private final DiskProbe diskProbe;
  private final LoadPenalty penalty = new LoadPenalty();
  private long lastSampleNanos;
  private long storageDownNanos;
  private long unconnectableNanos;

  LoadReporter(Broker broker, DiskProbe diskProbe) {
    this.broker = broker;
    clock = broker.controlLoop().environment().clock();
    gracePeriodNanos = broker.context().settings().getValue(MetadataSettings.REPAIR_GRACE_PERIOD);
    lastSampleNanos = clock.getNanoTime() - INTERVAL_NANOS;
    delayProbe = new WriteDelayProbe(broker);
    this.diskProbe = diskProbe;
    memorySampler = new MemorySampler(broker.controlLoop().environment().memory());
    Metrics metrics = broker.controlLoop().environment().metrics();
    metrics.registerGauge(
        "write_delay_microseconds",
        "Recent time that a write waits for this broker's loops, disk or followers.",
        () -> getLocalLoad().getWriteDelayMicros());
    metrics.registerGauge(
        "declined_bytes_per_second",
        "Leader load that this broker leaves to its peers, because it is much slower.",
        () -> getLocalLoad().getPenaltyBytesPerSecond());
    starvation =
        new StarvationDetector(
            broker.context().host()::getCpuNanos, broker.controlLoop().environment().metrics());
  }

  void sampleLoad() {
    LoopStatus.collectStatuses(broker, this::publishLoad);
  }

  private void publishLoad(List<LoopStatus> statuses) {
    long nowNanos = clock.getNanoTime();
    long elapsedNanos = nowNanos - lastSampleNanos;
    lastSampleNanos = nowNanos;
    long leaderBytesPerSecond =
        leaderRate.addSample(
            statuses.stream().mapToLong(LoopStatus::leaderBytes).sum(), elapsedNanos);
    long followerBytesPerSecond =
        followerRate.addSample(
            statuses.stream().mapToLong(LoopStatus::followerBytes).sum(), elapsedNanos);
    if (statuses.stream().anyMatch(LoopStatus::diskSlow)) {
      starvation.reportSlowDisk(nowNanos);
    }
    boolean idle = leaderBytesPerSecond + followerBytesPerSecond == 0;
    long delayMicros =
        idle ? 0 : TimeUnit.NANOSECONDS.toMicros(delayProbe.sampleDelayNanos(leaderBytesPerSecond));
    List<BrokerLoad> peerLoads =
        listPeers().stream().filter(Member::acceptsSegments).map(Member::load).toList();
    SegmentStore.Health health = LoopStatus.findWorstHealth(statuses);
    boolean isUnconnectable = broker.controlLoop().membership().isUnconnectable();
    unconnectableNanos = isUnconnectable ? unconnectableNanos + elapsedNanos : 0;
    boolean isStorageDown =
        diskProbe.sampleFailure(Math.min(elapsedNanos, INTERVAL_NANOS))
            || health == SegmentStore.Health.HUNG
            || health == SegmentStore.Health.FAILED;
    storageDownNanos =
        isStorageDown ? storageDownNanos + Math.min(elapsedNanos, INTERVAL_NANOS) : 0;
    BrokerLoad.Builder load = memorySampler.sampleMemory();
    broker
        .controlLoop()
        .membership()
        .setLocalLoad(
            load.setWriteBytesPerSecond(leaderBytesPerSecond + followerBytesPerSecond)
                .setLeaderBytesPerSecond(leaderBytesPerSecond)
                .setWriteDelayMicros(Math.clamp(delayMicros, 0, Integer.MAX_VALUE))
                .setPenaltyBytesPerSecond(
                    penalty.addSample(
                        delayMicros, peerLoads, Math.min(elapsedNanos, 2 * INTERVAL_NANOS)))
                .setActiveReplicaCount(LoopStatus.sumActiveReplicas(statuses))
                .setFreeDiskBytes(
                    statuses.stream().mapToLong(LoopStatus::freeBytes).min().orElseThrow())
                .setTotalDiskBytes(statuses.getFirst().totalBytes())
                .setRefusesSegments(
                    health != SegmentStore.Health.HEALTHY
                        || isStorageDown
                        || !broker.controlLoop().shardHost().isStorageHealthy()
                        || load.getRefusesSegments()
                        || (unconnectableNanos >= HANDOVER_DELAY_NANOS && canPeersTakeSegments()))
                .setUnconnectable(isUnconnectable)
                .setAccessPolicyLags(broker.controlLoop().access().isLagging())
                .setHasCutLink(broker.kafkaListener().hasCutLink())
                .setDiskFull(
                    health == SegmentStore.Health.NEARLY_FULL || health == SegmentStore.Health.FULL)
                .setAtRangeLimit(statuses.stream().anyMatch(LoopStatus::atRangeLimit))
                .setStorageDown(isStorageDown)
                .setStorageFailed(storageDownNanos > gracePeriodNanos)
                .setReplicasAudited(broker.getAuditProgress().complete())
                .setLacksResources(starvation.isStarved())
                .setStarved(starvation.isStarved() && !isShortageWidespread())
                .build());
    scheduleSample();
  }

  private BrokerLoad getLocalLoad() {
    return broker.controlLoop().membership().getLocalMember().load();
  }

  private List<Member> listPeers() {
    return broker.controlLoop().membership().getPlacement().listPeers();
  }

  /** If many certificates expire together, appends must continue on the open connections. */
  private boolean canPeersTakeSegments() {
    List<Member> members = broker.controlLoop().membership().listMembers();
    int localId = broker.controlLoop().membership().getLocalMember().getBrokerId();
    long usableCount =
        members.stream()
            .filter(member -> member.getBrokerId() != localId)
            .filter(member -> member.mayAcceptSegments() && !member.load().getUnconnectable())
            .count();
    return 2 * usableCount > members.stream().filter(member -> !member.isDead()).count();
  }

  /** Brokers that share a shortage would only pass their load to each other. */
  private boolean isShortageWidespread() {
    List<Member> peers = listPeers();
    return WIDESPREAD_SHARE_DIVISOR
            * peers.stream()
                .filter(peer -> !peer.isDead() && peer.load().getLacksResources())
                .count()
        >= peers.size();
  }

  /**
   * Jitter keeps the timer out of phase with a CPU quota, whose period it would otherwise follow.
   */
  private void scheduleSample() {
    long intervalNanos = starvation.isUndecided() ? INTERVAL_NANOS / 5 : INTERVAL_NANOS;
    long delayNanos =
        intervalNanos + broker.controlLoop().environment().random().nextLong(MAX_JITTER_NANOS);
    long dueNanos = clock.getNanoTime() + delayNanos;
    broker
        .getEventLoop()
        .schedule(
            delayNanos,
            () -> {
              starvation.addSample(clock.getNanoTime(), clock.getNanoTime() - dueNanos);
              sampleLoad();
            });
  }

  private static final class SmoothedRate {
    private long lastTotal;
    private double perSecond;

    long addSample(long total, long elapsedNanos) {
      double samplePerSecond = (double) (total - lastTotal) / (double) elapsedNanos * 1e9;
      lastTotal = total;
      perSecond +=
          (double) elapsedNanos
              / (double) (elapsedNanos + RangeLoad.SMOOTHING_NANOS)
              * (samplePerSecond - perSecond);
      return Math.round(perSecond);
    }
  }
}
