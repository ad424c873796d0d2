package io.seglog.simulation.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Isolation;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.compaction.CompactionSettings;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Applies each fault after each step of two interleaved producers, and checks every reader. */
final class RangeTransactionFaultTest {
  private static final long SEED = Long.getLong("simulation.seed", 1);

  /** A producer's index, and then "commit", "abort" or a value, whose key precedes the "=". */
  private static final List<String> STEPS =
      List.of(
          "0 a=1",
          "1 a=2",
          "0 b=3",
          "1 abort",
          "1 c=4",
          "0 commit",
          "0 b=5",
          "1 a=6",
          "1 commit",
          "0 c=7",
          "0 abort");

  enum Fault {
    SEAL,
    HANDOVER,
    LEADER_CRASH,
    POWER_LOSS,
    /** The following steps commit with one follower, which then recovers the segment alone. */
    SOLE_FOLLOWER,
    TRIM,
    COMPACTION
  }

  private TransactionCluster cluster;

  @ParameterizedTest
  @EnumSource
  void showsOnlyCommittedRecordsAfterFaultAtEachOffset(Fault fault) {
    // Five voters keep their quorum without a leader and a follower.
    cluster =
        new TransactionCluster(
            SEED,
            fault == Fault.SOLE_FOLLOWER ? 9 : 5,
            Settings.DEFAULTS.withValue(CompactionSettings.PRODUCER_DELAY, "0s"));
    for (int faultIndex = 0; faultIndex < STEPS.size(); faultIndex++) {
      // Each version has each role at every second offset, and the seed selects which.
      boolean isFirstVersion1 = (SEED + faultIndex) % 2 == 0;
      new Run(fault, faultIndex, isFirstVersion1).runSteps();
    }
  }

  private static final class SentValue {
    final int producerIndex;
    final String value;
    String outcome = "";

    SentValue(int producerIndex, String value) {
      this.producerIndex = producerIndex;
      this.value = value;
    }
  }

  private final class Run {
    private final Fault fault;
    private final int faultIndex;
    private final RangeProbe probe;
    private final List<WireProducer> producers;
    private final List<SentValue> sent = new ArrayList<>();
    private int trimmedCount;
    private @Nullable SimulatedBroker absentFollower;

    Run(Fault fault, int faultIndex, boolean isFirstVersion1) {
      this.fault = fault;
      this.faultIndex = faultIndex;
      String topic = "step-" + faultIndex;
      probe = new RangeProbe(cluster, topic, Map.of());
      producers =
          List.of(
              startProducer(topic + "-0", isFirstVersion1),
              startProducer(topic + "-1", !isFirstVersion1));
    }

    void runSteps() {
      for (int index = 0; index < STEPS.size(); index++) {
        runStep(Integer.parseInt(STEPS.get(index).substring(0, 1)), STEPS.get(index).substring(2));
        if (index == faultIndex) {
          applyFault();
          verifyReaders();
        }
        if (fault == Fault.SOLE_FOLLOWER && index == Math.min(faultIndex + 2, STEPS.size() - 1)) {
          failLeaderOfSoleFollower();
        }
      }
      verifyReaders();
      probe.sealSegment(/* moves= */ true);
      if (fault == Fault.COMPACTION) {
        compactRange();
        probe.verifyCommittedValues(List.of("b=3", "c=4", "a=6"));
      } else {
        verifyReaders();
        List<String> expected = sent.stream().skip(trimmedCount).map(value -> value.value).toList();
        assertThat(probe.consumeValues(Isolation.READ_UNCOMMITTED, expected.size()))
            .isEqualTo(expected);
      }
      producers.forEach(WireProducer::closeConnections);
    }

    private WireProducer startProducer(String id, boolean isVersion1) {
      var producer =
          new WireProducer(cluster, id, isVersion1 ? Protocol.VERSION_1 : Protocol.VERSION_2);
      assertThat(producer.initialize(3_600_000)).isEqualTo(Errors.NONE);
      return producer;
    }

    private void runStep(int producerIndex, String action) {
      WireProducer producer = producers.get(producerIndex);
      if (action.contains("=")) {
        assertThat(producer.sendValue(probe.topic, action)).isEqualTo(Errors.NONE);
        sent.add(new SentValue(producerIndex, action));
      } else {
        assertThat(producer.endTransaction(action.equals("commit"))).isEqualTo(Errors.NONE);
        sent.stream()
            .filter(value -> value.producerIndex == producerIndex && value.outcome.isEmpty())
            .forEach(value -> value.outcome = action);
      }
    }

    private void verifyReaders() {
      List<String> expected =
          sent.stream()
              .takeWhile(value -> !value.outcome.isEmpty())
              .skip(trimmedCount)
              .filter(value -> value.outcome.equals("commit"))
              .map(value -> value.value)
              .toList();
      if (fault == Fault.COMPACTION) {
        List<String> values =
            probe.consumeValues(Isolation.READ_COMMITTED, findLatestValues(expected).size());
        assertThat(values).isSubsetOf(expected);
        assertThat(findLatestValues(values)).isEqualTo(findLatestValues(expected));
      } else {
        probe.verifyCommittedValues(expected);
      }
    }

    private void applyFault() {
      switch (fault) {
        case SEAL -> probe.sealSegment(/* moves= */ false);
        case HANDOVER -> probe.sealSegment(/* moves= */ true);
        case LEADER_CRASH -> cutPower(List.of(probe.getLeader()));
        case POWER_LOSS -> cutPower(cluster.shards.cluster.getBrokers());
        case SOLE_FOLLOWER -> {
          absentFollower = probe.getBroker(probe.describeRange().route().getFollowerIds(1));
          stopBroker(absentFollower);
        }
        case TRIM -> {
          probe.sealSegment(/* moves= */ false);
          probe.trimRange(probe.findEndOffset(Isolation.READ_UNCOMMITTED));
          trimmedCount = sent.size();
        }
        case COMPACTION -> {
          probe.sealSegment(/* moves= */ false);
          compactRange();
        }
      }
    }

    private void failLeaderOfSoleFollower() {
      Route route = probe.describeRange().route();
      SimulatedBroker absent = requireNonNull(absentFollower);
      assertThat(route.getFollowerIdsList()).contains(absent.getId());
      SimulatedBroker leader = probe.getLeader();
      stopBroker(leader);
      assertThat(probe.describeRange().route().getEpoch()).isGreaterThan(route.getEpoch());
      verifyReaders();

      List.of(leader, absent).forEach(SimulatedBroker::startIfStopped);
      cluster.shards.awaitHealth();
    }

    /** The producers have no request timeout, after which a client would disconnect. */
    private void stopBroker(SimulatedBroker broker) {
      broker.getMachine().cutPower();
      producers.forEach(WireProducer::closeConnections);
      cluster.shards.runSeconds(4);
    }

    private void cutPower(List<SimulatedBroker> brokers) {
      brokers.forEach(broker -> broker.getMachine().cutPower());
      cluster.shards.runSeconds(2);
      brokers.forEach(SimulatedBroker::startIfStopped);
      cluster.shards.awaitHealth();
    }

    private void compactRange() {
      Map<String, String> config =
          Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0");
      probe.<TopicInfo>callAdmin(
          (admin, done) -> admin.alterTopic(probe.topic, 0, config, Set.of(), done));
      cluster.shards.runSeconds(45);
    }
  }

  private static Map<Character, String> findLatestValues(List<String> values) {
    return values.stream()
        .collect(Collectors.toMap(value -> value.charAt(0), value -> value, (_, later) -> later));
  }
}
