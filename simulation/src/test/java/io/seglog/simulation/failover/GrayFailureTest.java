package io.seglog.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.membership.Member;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Problem;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker that is alive but slow loses its load and is named, and no other broker is. */
class GrayFailureTest {
  private static final int SHARD_COUNT = 6;
  private static final int RANGE_COUNT = 36;
  private static final int RECORDS_PER_SECOND = 200;
  private static final int VALUE_BYTES = 2000;
  private static final int COLD_SLOWDOWN_FACTOR = 25;
  private static final Duration WARM_UP_CPU_TIME = Duration.ofSeconds(60);

  enum Fault {
    DISK(broker -> setDiskLatency(broker, Duration.ofMillis(80))),
    CPU(broker -> broker.getMachine().getCpu().setCoreCount(0.05)),
    PACKET_LOSS(broker -> broker.getMachine().getNetworkInterface().setLossProbability(0.05)),
    // As a link of 8 Mbit/s, this carries less than half of the broker's traffic.
    NARROW_LINK(
        broker -> broker.getMachine().getNetworkInterface().setInboundBytesPerSecond(120_000)),
    LINK_DELAY(broker -> broker.getMachine().setNetworkDelay(Duration.ofMillis(40)));

    @SuppressWarnings("ImmutableEnumChecker") // Each is a lambda without state.
    private final Consumer<SimulatedBroker> injection;

    Fault(Consumer<SimulatedBroker> injection) {
      this.injection = injection;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "DISK, 6",
    "CPU, 6",
    "PACKET_LOSS, 6",
    "NARROW_LINK, 6",
    "LINK_DELAY, 6",
    "DISK, 3",
    "PACKET_LOSS, 3",
    "NARROW_LINK, 3",
    "LINK_DELAY, 3"
  })
  void restoresLatencyWithinTenSecondsAndNamesOnlySlowBroker(Fault fault, int brokerCount) {
    var workload = new Workload(brokerCount);
    long controlNanos = workload.measureP99Nanos(3);
    SimulatedBroker slowBroker = workload.findBusiestLeader();

    fault.injection.accept(slowBroker);
    workload.runLoad(10);

    assertThat(workload.listDegradedIds()).containsExactly(slowBroker.getId());
    assertThat(workload.measureP99Nanos(5)).isLessThan(2 * controlNanos);
    assertThat(workload.fixture.getHealth().getProblemsList())
        .map(Problem::getDescription)
        .anyMatch(text ->
            text.matches(
                "broker %d is degraded.* a delay of \\d+ ms.*".formatted(slowBroker.getId())));
    assertThat(ClusterFixture.getMetric(slowBroker, "degraded")).isEqualTo(1);
    assertThat(
            IntStream.range(0, SHARD_COUNT).map(id -> workload.fixture.getShard(id).getLeaderId()))
        .doesNotContain(slowBroker.getId());
    if (brokerCount > 3) {
      assertThat(
              slowBroker
                  .findMembership()
                  .orElseThrow()
                  .getLocalMember()
                  .load()
                  .getActiveReplicaCount())
          .isZero();
    }
    assertThat(workload.fixture.sumCounter("degradations")).isEqualTo(1);
    assertThat(workload.fixture.appendFailures).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"DISK", "PACKET_LOSS", "LINK_DELAY"})
  void blamesNoBrokerForFaultOfItsWholeDatacenter(Fault fault) {
    var workload = new Workload(6);
    workload.listBrokers().stream()
        .filter(broker -> broker.getId() % 3 == 0)
        .forEach(fault.injection);
    workload.runLoad(30);

    assertThat(workload.fixture.sumCounter("degradations")).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"DISK", "CPU", "PACKET_LOSS"})
  void blamesNoBrokerForFaultOfAll(Fault fault) {
    var workload = new Workload(6);
    workload.listBrokers().forEach(fault.injection);
    workload.runLoad(30);

    assertThat(workload.fixture.sumCounter("degradations")).isZero();
  }

  @Test
  void blamesNoBrokerForItsDistance() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.cluster.getBrokers().getFirst().getMachine().setNetworkDelay(Duration.ofMillis(40));
    long initialMeasurementCount = 0;
    for (int second = 0; second < 90; second++) {
      // The first frames of a link also wait for its connection, and distances are not yet known.
      if (second == 30) {
        initialMeasurementCount = fixture.sumCounter("degradation_measurements");
      }
      fixture.appendRecords(5);
      fixture.runSeconds(1);
    }

    assertThat(fixture.sumCounter("degradations")).isZero();
    assertThat(fixture.sumCounter("degradation_measurements")).isEqualTo(initialMeasurementCount);
  }

  @Test
  void blamesNoBrokerForSinglePauses() {
    var workload = new Workload(6);
    List<SimulatedBroker> pausedBrokers = List.of(workload.findBusiestLeader());
    for (int i = 0; i < 6; i++) {
      ClusterFixture.setPaused(pausedBrokers, true);
      workload.fixture.simulator.runFor(Duration.ofMillis(300));
      ClusterFixture.setPaused(pausedBrokers, false);
      workload.runLoad(3);
    }

    assertThat(workload.fixture.sumCounter("degradations")).isZero();
  }

  /** Without a link, only the screening can find it, which the broker requests while it runs. */
  @Test
  void degradesIdleBrokerThatRunsQuarterOfTheTimeWithinTenSeconds() {
    var fixture = new ClusterFixture(4, settings -> settings);
    fixture.runSeconds(20);
    SimulatedBroker slowBroker = fixture.cluster.getBrokers().getLast();
    for (int cycle = 0; cycle < 25 && fixture.sumCounter("degradations") == 0; cycle++) {
      ClusterFixture.setPaused(List.of(slowBroker), true);
      fixture.simulator.runFor(Duration.ofMillis(300));
      ClusterFixture.setPaused(List.of(slowBroker), false);
      fixture.simulator.runFor(Duration.ofMillis(100));
    }

    assertThat(ClusterFixture.getMetric(slowBroker, "degradations")).isEqualTo(1);
    assertThat(fixture.sumCounter("degradations")).isEqualTo(1);
  }

  /** One range cannot be balanced, so the verdict follows once balancing has had its time. */
  @Test
  void degradesBusyLeaderOnlyAfterTenMeasurements() {
    var workload = new Workload(6);
    workload.runLoadOnFirstRange(5);
    SimulatedBroker leader = workload.findBusiestLeader();
    long initialCount = ClusterFixture.getMetric(leader, "degradation_measurements");

    Fault.LINK_DELAY.injection.accept(leader);
    for (int second = 0; second < 30 && workload.listDegradedIds().isEmpty(); second++) {
      workload.runLoadOnFirstRange(1);
    }

    assertThat(workload.listDegradedIds()).containsExactly(leader.getId());
    assertThat(ClusterFixture.getMetric(leader, "degradation_measurements") - initialCount)
        .isBetween(10L, 12L);
  }

  @Test
  void keepsLoadOnNewBrokerThatIsSlowFromUncompiledCode() {
    var workload = new Workload(6);
    SimulatedBroker newBroker = workload.fixture.cluster.addBroker();
    newBroker.getMachine().getCpu().setCoreCount(1);
    newBroker.getMachine().getCpu().startWarmUp(COLD_SLOWDOWN_FACTOR, WARM_UP_CPU_TIME);
    workload.runLoad(25);
    long initialBytes = ClusterFixture.getMetric(newBroker, "appended_bytes");
    workload.runLoad(5);

    assertThat(ClusterFixture.getMetric(newBroker, "degradation_measurements")).isGreaterThan(3);
    assertThat(workload.fixture.sumCounter("degradations")).isZero();
    assertThat(ClusterFixture.getMetric(newBroker, "appended_bytes") - initialBytes)
        .isGreaterThan(5L * RECORDS_PER_SECOND * VALUE_BYTES / 7 / 3);
    assertThat(workload.fixture.appendFailures).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"DISK", "CPU", "PACKET_LOSS"})
  void degradesNewBrokerWithFaultWhileItCompiles(Fault fault) {
    var workload = new Workload(6);
    SimulatedBroker newBroker = workload.fixture.cluster.addBroker();
    newBroker.getMachine().getCpu().setCoreCount(1);
    newBroker.getMachine().getCpu().startWarmUp(2, WARM_UP_CPU_TIME);
    fault.injection.accept(newBroker);
    workload.runLoad(25);

    assertThat(workload.listDegradedIds()).containsExactly(newBroker.getId());
  }

  @Test
  void degradesBrokerWhoseOwnWorkStaysSlowWithoutCompilation() {
    var workload = new Workload(6);
    SimulatedBroker slowBroker = workload.findBusiestLeader();
    slowBroker.getMachine().getCpu().setCoreCount(1);
    slowBroker.getMachine().getCpu().setSlowdownFactor(40);
    workload.runLoad(25);

    assertThat(workload.listDegradedIds()).containsExactly(slowBroker.getId());
  }

  @Test
  void endsFirstVerdictOnSlowDiskWithItsEvidence() {
    var workload = new Workload(6);
    SimulatedBroker slowBroker = workload.findBusiestLeader();
    Fault.DISK.injection.accept(slowBroker);
    workload.runLoad(10);
    assertThat(workload.listDegradedIds()).containsExactly(slowBroker.getId());

    setDiskLatency(slowBroker, Duration.ofMillis(1));
    workload.runLoad(25);

    assertThat(workload.listDegradedIds()).isEmpty();
  }

  /** Each can be the other's only reference, so the second verdict may wait for a screening. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void degradesTwoSlowBrokersOfOneDatacenter(int datacenterIndex) {
    var workload = new Workload(9);
    List<Integer> slowIds = List.of(datacenterIndex, datacenterIndex + 3);
    slowIds.forEach(id -> Fault.DISK.injection.accept(workload.listBrokers().get(id)));
    workload.runLoad(10);
    assertThat(workload.listDegradedIds()).isNotEmpty();
    workload.runLoad(10);

    assertThat(workload.listDegradedIds()).isEqualTo(slowIds);
  }

  /** After the common delay, the fault's own is too short to start a measurement at once. */
  @Test
  void degradesBrokerWithinTenSecondsAfterAllWereSlower() {
    var workload = new Workload(6);
    workload.listBrokers().forEach(broker -> setDiskLatency(broker, Duration.ofMillis(200)));
    workload.runLoad(6);
    workload.listBrokers().forEach(broker -> setDiskLatency(broker, Duration.ofMillis(1)));
    SimulatedBroker slowBroker = workload.findBusiestLeader();

    Fault.LINK_DELAY.injection.accept(slowBroker);
    workload.runLoad(10);

    assertThat(workload.listDegradedIds()).containsExactly(slowBroker.getId());
  }

  @Test
  void blamesNoBrokerForDatacenterOutageOrItsReturn() {
    var workload = new Workload(9);
    Map<Boolean, List<String>> hostsByIsCut =
        workload.listBrokers().stream()
            .collect(
                Collectors.partitioningBy(
                    broker -> broker.getId() % 3 == 0,
                    Collectors.mapping(
                        broker -> broker.getMachine().getHostName(), Collectors.toList())));
    workload
        .fixture
        .simulator
        .getNetwork()
        .partitionHosts(hostsByIsCut.get(true), hostsByIsCut.get(false));
    workload.runLoad(15);
    workload.fixture.simulator.getNetwork().healPartitions();
    for (int second = 0; second < 20; second++) {
      workload.runLoad(1);
      assertThat(workload.listBrokers().getFirst().findMembership().orElseThrow().listMembers())
          .noneMatch(member -> member.load().getUnconnectable());
    }

    assertThat(workload.fixture.sumCounter("degradations")).isZero();
  }

  /** Without load, a narrow link looks normal. */
  @Test
  void returnsLoadToNarrowLinkAtGrowingIntervals() {
    var workload = new Workload(6);
    SimulatedBroker slowBroker = workload.findBusiestLeader();
    Fault.NARROW_LINK.injection.accept(slowBroker);
    workload.runLoad(200);

    assertThat(ClusterFixture.getMetric(slowBroker, "degradations")).isBetween(1L, 3L);
    assertThat(workload.fixture.sumCounter("degradations"))
        .isEqualTo(ClusterFixture.getMetric(slowBroker, "degradations"));
    assertThat(workload.fixture.appendFailures).isEmpty();
  }

  @Test
  void degradesAtMostOneThirdOfBrokers() {
    var fixture = new ClusterFixture(6, settings -> settings);
    fixture.cluster.getBrokers().subList(0, 3).forEach(Fault.DISK.injection);
    fixture.runSeconds(60);

    assertThat(listDegradedIds(fixture)).hasSize(2).isSubsetOf(0, 1, 2);
  }

  @Test
  void returnsLoadOnlyAfterFaultAndHoldTimeHaveEnded() {
    var fixture = new ClusterFixture(6, settings -> settings);
    SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
    Fault.DISK.injection.accept(broker);
    fixture.runSeconds(120);
    assertThat(listDegradedIds(fixture)).containsExactly(0);
    assertThat(fixture.sumCounter("degradations")).isEqualTo(1);

    setDiskLatency(broker, Duration.ofMillis(1));
    fixture.runSeconds(25);
    assertThat(fixture.getHealth().getProblemsList()).isEmpty();

    Fault.DISK.injection.accept(broker);
    fixture.waitUntil(() -> !listDegradedIds(fixture).isEmpty());
    setDiskLatency(broker, Duration.ofMillis(1));
    fixture.runSeconds(110);
    assertThat(listDegradedIds(fixture)).as("the second hold is 120 s").containsExactly(0);
    fixture.runSeconds(20);
    assertThat(listDegradedIds(fixture)).isEmpty();
  }

  @Test
  void servesAsSoleFollowerAfterAnotherBrokerFails() {
    var fixture = new ClusterFixture(3, settings -> settings);
    Fault.DISK.injection.accept(fixture.cluster.getBrokers().getLast());
    fixture.waitUntil(() -> !listDegradedIds(fixture).isEmpty());
    fixture.appendRecords(1);

    fixture.cluster.getBrokers().get(1).getMachine().killProcess();
    fixture.appendRecords(1);
    fixture.runSeconds(20);
    fixture.appendRecords(1);

    fixture.verifyRecords(ClusterFixture.TOPIC);
  }

  private static void setDiskLatency(SimulatedBroker broker, Duration latency) {
    broker.getMachine().getDisk().setLatency(latency, latency);
  }

  private static List<Integer> listDegradedIds(ClusterFixture fixture) {
    return fixture
        .cluster
        .getBrokers()
        .getFirst()
        .findMembership()
        .orElseThrow()
        .listMembers()
        .stream()
        .filter(Member::isDegraded)
        .map(Member::getBrokerId)
        .toList();
  }

  /** Open-loop appends to all ranges of one topic, on a cluster that has warmed up. */
  private static final class Workload {
    private final ClusterFixture fixture;
    private final ProducerCore producer;
    private List<Long> latenciesNanos = new ArrayList<>();

    Workload(int brokerCount) {
      fixture = new ClusterFixture(brokerCount, SHARD_COUNT, settings -> settings);
      producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
      fixture.<TopicInfo>requireSuccess(
          callback -> fixture.admin.createTopic("load", RANGE_COUNT, Map.of(), callback));
      fixture.runSeconds(20);
      runLoad(2);
    }

    List<SimulatedBroker> listBrokers() {
      return fixture.cluster.getBrokers();
    }

    List<Integer> listDegradedIds() {
      return GrayFailureTest.listDegradedIds(fixture);
    }

    SimulatedBroker findBusiestLeader() {
      return listBrokers().stream()
          .max(
              Comparator.comparingLong(
                  broker -> ClusterFixture.getMetric(broker, "appended_bytes")))
          .orElseThrow();
    }

    /** Includes every record that is sent within {@code seconds}, however late it completes. */
    long measureP99Nanos(int seconds) {
      var samples = new ArrayList<Long>();
      latenciesNanos = samples;
      runLoad(seconds);
      latenciesNanos = new ArrayList<>();
      fixture.simulator.runUntil(
          () -> samples.size() == seconds * RECORDS_PER_SECOND, Duration.ofSeconds(60));
      return samples.stream().sorted().toList().get(samples.size() * 99 / 100);
    }

    void runLoad(int seconds) {
      runLoad(seconds, RANGE_COUNT, VALUE_BYTES);
    }

    /** Writes 1.6 MB/s. */
    void runLoadOnFirstRange(int seconds) {
      runLoad(seconds, 1, 4 * VALUE_BYTES);
    }

    private void runLoad(int seconds, int rangeCount, int valueBytes) {
      for (int i = 0; i < seconds * RECORDS_PER_SECOND; i++) {
        sendRecord(latenciesNanos, rangeCount, valueBytes);
        fixture.simulator.runFor(
            Duration.ofNanos(TimeUnit.SECONDS.toNanos(1) / RECORDS_PER_SECOND));
      }
    }

    private void sendRecord(List<Long> samples, int rangeCount, int valueBytes) {
      long startNanos = fixture.simulator.getNanoTime();
      producer.send(
          ProducerRecord.of("load", new byte[valueBytes])
              .withRangeIndex(fixture.simulator.getRandom().nextInt(rangeCount)),
          new SendCallback() {
            @Override
            public void onAcknowledged(RangeId rangeId, long offset) {
              samples.add(fixture.simulator.getNanoTime() - startNanos);
            }

            @Override
            public void onFailed(Failure failure) {
              fixture.appendFailures.add(failure);
            }
          });
    }
  }
}
