package io.seglog.simulation.coordinator;

import io.seglog.groups.coordinator.GroupSettings;
import io.seglog.history.Violation;
import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.metadata.MetadataSettings;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.Result;
import io.seglog.replication.ReplicationSettings;
import io.seglog.runtime.config.Setting;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.storage.StorageSettings;
import io.seglog.transactions.TransactionSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a cluster at tiny limits with a {@link LimitLoad}. Meanwhile each admitted transaction must
 * end, readers must reach the end, and memory must stay bounded. All work must resume afterwards.
 */
final class LimitRound {
  private record Limit(Setting<?> setting, long minValue, long maxValue) {}

  private static final Logger LOG = LoggerFactory.getLogger(LimitRound.class);

  /** Each minimum leaves room for the {@link TransactionWorkload} alone. */
  private static final List<Limit> LIMITS =
      List.of(
          new Limit(BrokerSettings.STATE_BYTES, 1 << 20, 3 << 20),
          new Limit(BrokerSettings.REQUEST_MEMORY_BYTES, 1 << 20, 1 << 20),
          new Limit(BrokerSettings.MAX_CONNECTIONS, 128, 256),
          new Limit(BrokerSettings.MAX_SUBSCRIPTIONS, 64, 128),
          new Limit(KafkaSettings.MEMORY_BYTES, 1 << 20, 1 << 20),
          new Limit(GroupSettings.MEMORY_BYTES, 64 << 10, 128 << 10),
          new Limit(MetadataSettings.STATE_BYTES, 128 << 10, 512 << 10),
          new Limit(MetadataSettings.SHARD_MAX_RANGES, 24, 256),
          new Limit(MetadataSettings.SHARD_MAX_OFFSET_BYTES, 8 << 10, 32 << 10),
          new Limit(MetadataSettings.SHARD_MAX_REGISTER_BYTES, 16 << 10, 64 << 10),
          new Limit(ReplicationSettings.PRODUCER_STATE_BYTES, 8 << 10, 32 << 10),
          new Limit(ReplicationSettings.RANGE_STATE_BYTES, 64 << 10, 256 << 10));

  /** Exceeds both the retention of an id, and the time from its expiry to its deletion. */
  private static final Duration ID_DELETION_DELAY = Duration.ofHours(26);

  private static final Duration ID_SWEEP_DURATION = Duration.ofSeconds(70);
  private static final Duration SAMPLING_INTERVAL = Duration.ofMillis(100);

  private final TransactionWorkload workload;
  private final TransactionPhases phases;
  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final Sampler sampler;
  private final LimitLoad load;
  private final Map<Setting<?>, Long> valuesBySetting;

  /** The highest value of each gauge on a broker whose limit had not fallen yet. */
  private final Map<String, Long> earlierPeaksByGauge = new HashMap<>();

  LimitRound(
      TransactionWorkload workload,
      TransactionPhases phases,
      Map<Setting<?>, Long> valuesBySetting) {
    this.workload = workload;
    this.phases = phases;
    this.valuesBySetting = valuesBySetting;
    cluster = workload.cluster;
    simulator = cluster.getSimulator();
    sampler = cluster.getSampler();
    load = new LimitLoad(cluster);
  }

  /** Draws all limits, or some, because the first one that is reached can hide the others. */
  static Map<Setting<?>, Long> drawLimits(Sampler sampler) {
    double probability = sampler.drawElement(List.of(0.4, 1.0));
    var valuesBySetting = new LinkedHashMap<Setting<?>, Long>();
    for (Limit limit : LIMITS) {
      if (sampler.drawBoolean(probability)) {
        valuesBySetting.put(limit.setting, sampler.drawLogUniform(limit.minValue, limit.maxValue));
      }
    }
    return valuesBySetting;
  }

  static Settings applyLimits(Settings settings, Map<Setting<?>, Long> valuesBySetting) {
    Settings result = settings.withValue(TransactionSettings.ID_RETENTION, "1h");
    for (Map.Entry<Setting<?>, Long> entry : valuesBySetting.entrySet()) {
      result = result.withValue(entry.getKey(), entry.getValue());
    }
    return result;
  }

  /** If {@code lowersLimits}, the brokers get the limits in a rolling restart under the load. */
  void runRound(boolean lowersLimits) {
    valuesBySetting.forEach((setting, value) -> LOG.info("limit {}={}", setting.key(), value));
    phases.awaitCommits(workload);
    workload.producers.forEach(producer -> phases.awaitAbsence(producer::findMissingId));
    sampleMemory();
    load.startLoad();
    simulator.runFor(sampler.drawDuration(5000, 20_000));
    if (lowersLimits) {
      restartBrokers(settings -> applyLimits(settings, valuesBySetting));
    }

    if (sampler.drawBoolean(0.4)) {
      fillDisks();
    }
    simulator.runFor(sampler.drawDuration(1000, 8000));
    if (sampler.drawBoolean(0.5)) {
      changeBrokers();
    }
    verifyAdmittedWork();
    LOG.info("removing the load");
    phases.awaitAbsence(load::removeLoad);
    for (SimulatedBroker broker : cluster.getBrokers()) {
      broker.getMachine().getDisk().setTotalBytes(SimulatedDisk.DEFAULT_TOTAL_BYTES);
    }
    for (LimitLoad.Kind kind : LimitLoad.Kind.values()) {
      if (kind == LimitLoad.Kind.TRANSACTIONAL_ID) {
        // The wait doubles the cost of a seed.
        if (sampler.drawBoolean(0.15)) {
          awaitIdDeletion();
        } else {
          raiseRegisterLimits();
        }
      }
      phases.awaitAbsence(() -> load.findRefusal(kind));
    }

    cluster.getOperator().waitUntilHealthy();
  }

  private void fillDisks() {
    LOG.info("filling all disks up to their reserve");
    cluster.countEvent("full_clusters");
    for (SimulatedBroker broker : cluster.getBrokers()) {
      long reservedBytes = broker.getSettings().getValue(StorageSettings.RESERVED_BYTES);
      broker
          .getMachine()
          .getDisk()
          .limitFreeBytes(reservedBytes + sampler.drawLogUniform(1, 1 << 20));
    }
  }

  /** A new broker lowers the shards' shares, and a restart moves the leaders. */
  private void changeBrokers() {
    SimulatedBroker broker =
        sampler.drawBoolean(0.3) ? cluster.addBroker() : sampler.drawElement(cluster.getBrokers());
    LOG.info("restarting {}", broker);
    broker.setSettings(applyLimits(broker.getSettings(), valuesBySetting));
    broker.getMachine().killProcess();
    simulator.runFor(sampler.drawDuration(10, 5000));
    broker.startIfStopped();
    phases.awaitRecovery();
  }

  private void verifyAdmittedWork() {
    LOG.info("awaiting the admitted work");
    workload.producers.forEach(producer -> phases.awaitAbsence(producer::findUnansweredEnd));
    for (TransactionTopic topic : workload.topics) {
      if (!topic.isRecreated()) {
        long endOffset = awaitEndOffset(topic, Isolation.READ_UNCOMMITTED, 0);
        var _ = awaitEndOffset(topic, Isolation.READ_COMMITTED, endOffset);
        phases.awaitReaders(workload, topic, endOffset);
      }
    }
  }

  private long awaitEndOffset(TransactionTopic topic, Isolation isolation, long minOffset) {
    var endOffset = new AtomicLong();
    phases.awaitAbsence(() -> {
      Result<Long> result = phases.requestEndOffset(workload, topic, isolation);
      endOffset.set(result.isSuccess() ? result.getValue() : -1);
      return Optional.of(
              "at the limits, the %s end of topic=%s does not reach offset=%d: %s"
                  .formatted(isolation, topic.name, minOffset, result))
          .filter(_ -> endOffset.get() < minOffset);
    });
    return endOffset.get();
  }

  private void raiseRegisterLimits() {
    restartBrokers(settings ->
        settings
            .withValue(MetadataSettings.SHARD_MAX_REGISTER_BYTES, "256MiB")
            .withValue(MetadataSettings.STATE_BYTES, "1GiB"));
  }

  private void restartBrokers(UnaryOperator<Settings> change) {
    for (SimulatedBroker broker : List.copyOf(cluster.getBrokers())) {
      LOG.info("restarting {} with other limits", broker);
      broker.setSettings(change.apply(broker.getSettings()));
      broker.restartProcess();
      phases.awaitRecovery();
    }
  }

  /** Nothing but time frees an id: one sweep expires it, and a sweep a day later deletes it. */
  private void awaitIdDeletion() {

    // The workload's ids may expire with them, and then count as new ones.
    workload.excusedErrors.addAll(
        List.of(Errors.INVALID_PRODUCER_ID_MAPPING, Errors.POLICY_VIOLATION));
    for (int sweepCount = 0; sweepCount < 2; sweepCount++) {

      cluster
          .getMachines()
          .forEach(machine -> {
            cluster.reportClockJump(machine);
            machine.shiftWallClock(ID_DELETION_DELAY);
          });
      simulator.runFor(ID_SWEEP_DURATION);
    }
  }

  private void sampleMemory() {
    for (SimulatedBroker broker : cluster.getBrokers()) {
      if (broker.isReady()) {
        checkGauge(broker, "state_bytes", BrokerSettings.STATE_BYTES, 1.25);
        checkGauge(broker, "request_memory_bytes", BrokerSettings.REQUEST_MEMORY_BYTES, 2);
        checkGauge(broker, "group_memory_bytes", GroupSettings.MEMORY_BYTES, 1);
        checkGauge(
            broker, "shard_max_register_bytes", MetadataSettings.SHARD_MAX_REGISTER_BYTES, 1.25);
      }
    }
    cluster.scheduleTask(SAMPLING_INTERVAL, this::sampleMemory);
  }

  /** A use that exceeded a limit when that fell takes its place in the bound. */
  private void checkGauge(
      SimulatedBroker broker, String gaugeName, Setting<Long> setting, double maxRatio) {
    long usedBytes = broker.getMachine().getProcess().getMetrics().getValue(gaugeName);
    long limitBytes = broker.getSettings().getValue(setting);
    if (limitBytes > valuesBySetting.getOrDefault(setting, Long.MAX_VALUE)) {
      earlierPeaksByGauge.merge(gaugeName, usedBytes, Math::max);
    } else if (usedBytes
        > maxRatio * Math.max(limitBytes, earlierPeaksByGauge.getOrDefault(gaugeName, 0L))) {
      cluster
          .getHistory()
          .addViolation(
              Violation.Kind.UNBOUNDED_MEMORY,
              "%s=%d of %s exceeds maxRatio=%s of limitBytes=%d and of earlierPeaks=%s"
                  .formatted(
                      gaugeName,
                      usedBytes,
                      broker,
                      maxRatio,
                      limitBytes,
                      earlierPeaksByGauge.get(gaugeName)));
    }
  }
}
