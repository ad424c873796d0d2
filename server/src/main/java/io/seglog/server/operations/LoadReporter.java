package io.seglog.server.operations;

import io.seglog.metadata.MetadataSettings;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.replication.RangeLoad;
import io.seglog.runtime.Clock;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.security.BrokerSecurity;
import io.seglog.server.Broker;
import io.seglog.server.degradation.DegradationDetector;
import io.seglog.storage.SegmentStore;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Publishes the broker's write rates and disk state through gossip. */
final class LoadReporter {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long MAX_JITTER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Broker broker;
  private final Clock clock;
  private final long gracePeriodNanos;
  private final SmoothedRate leaderRate = new SmoothedRate();
  private final SmoothedRate followerRate = new SmoothedRate();
  private final DegradationDetector degradationDetector;
  private final MemorySampler memorySampler;
  private final WriteDelayProbe delayProbe;
  private final DiskProbe diskProbe;
  private long lastSampleNanos;
  private long storageDownNanos;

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
    degradationDetector = new DegradationDetector(broker, diskProbe::getSyncNanos);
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
    boolean idle = leaderBytesPerSecond + followerBytesPerSecond == 0;
    long delayMicros =
        idle ? 0 : TimeUnit.NANOSECONDS.toMicros(delayProbe.sampleDelayNanos(leaderBytesPerSecond));
    SegmentStore.Health health = LoopStatus.findWorstHealth(statuses);
    boolean isStorageDown =
        diskProbe.sampleFailure(Math.min(elapsedNanos, INTERVAL_NANOS))
            || health == SegmentStore.Health.HUNG
            || health == SegmentStore.Health.FAILED;
    storageDownNanos =
        isStorageDown ? storageDownNanos + Math.min(elapsedNanos, INTERVAL_NANOS) : 0;
    BrokerSecurity security = broker.context().security();
    BrokerLoad.Builder load = memorySampler.sampleMemory();
    degradationDetector.sampleDegradation(load);
    broker
        .controlLoop()
        .membership()
        .setLocalLoad(
            load.setWriteBytesPerSecond(leaderBytesPerSecond + followerBytesPerSecond)
                .setLeaderBytesPerSecond(leaderBytesPerSecond)
                .setWriteDelayMicros(Math.clamp(delayMicros, 0, Integer.MAX_VALUE))
                .setTwoCopyBytes(statuses.stream().mapToLong(LoopStatus::twoCopyBytes).sum())
                .setActiveReplicaCount(LoopStatus.sumActiveReplicas(statuses))
                .setFreeDiskBytes(
                    statuses.stream().mapToLong(LoopStatus::freeBytes).min().orElseThrow())
                .setTotalDiskBytes(statuses.getFirst().totalBytes())
                .setRefusesSegments(
                    health != SegmentStore.Health.HEALTHY
                        || isStorageDown
                        || !broker.controlLoop().shardHost().isStorageHealthy()
                        || load.getRefusesSegments())
                .setCannotWriteShards(
                    diskProbe.lacksSpace() || !broker.controlLoop().shardHost().isStorageHealthy())
                .setHasInvalidSecurityFile(security != null && security.countInvalidFiles() > 0)
                .setAccessPolicyLags(broker.controlLoop().access().isLagging())
                .setHasCutLink(broker.kafkaListener().hasCutLink())
                .setDiskFull(
                    health == SegmentStore.Health.NEARLY_FULL || health == SegmentStore.Health.FULL)
                .setAtRangeLimit(statuses.stream().anyMatch(LoopStatus::atRangeLimit))
                .setStorageDown(isStorageDown)
                .setStorageFailed(storageDownNanos > gracePeriodNanos)
                .setReplicasAudited(broker.getAuditProgress().complete())
                .build());
    scheduleSample();
  }

  private BrokerLoad getLocalLoad() {
    return broker.controlLoop().membership().getLocalMember().load();
  }

  /** Jitter keeps the timer out of phase with periodic work, which would bias the write delay. */
  private void scheduleSample() {
    long jitterNanos = broker.controlLoop().environment().random().nextLong(MAX_JITTER_NANOS);
    long dueNanos = clock.getNanoTime() + INTERVAL_NANOS + jitterNanos;
    broker
        .getEventLoop()
        .schedule(
            INTERVAL_NANOS + jitterNanos,
            () -> {
              degradationDetector.recordTimerDelay(clock.getNanoTime() - dueNanos);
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
