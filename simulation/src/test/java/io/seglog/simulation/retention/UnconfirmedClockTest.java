package io.seglog.simulation.retention;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One broker's wall clock is behind after a power loss. The topic has the default retention. */
class UnconfirmedClockTest {
  /** hasLateBrokers=false is the control: every peer answers the first clock sample at once. */
  @ParameterizedTest(name = "voterIndex={0}, hasLateBrokers={1}")
  @CsvSource({
    "0,true", "1,true", "2,true", "3,true", "4,true",
    "0,false", "1,false", "2,false", "3,false", "4,false"
  })
  void keepsRecordsThatShardLeaderWithWrongClockSeals(int voterIndex, boolean hasLateBrokers) {
    var fixture = new ClusterFixture(9, settings -> settings);
    fixture.appendRecords(5);
    fixture.runSeconds(2);
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();

    fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
    fixture
        .cluster
        .findBroker(voterIds.get(voterIndex))
        .orElseThrow()
        .getMachine()
        .shiftWallClock(Duration.ofDays(-30));
    // The brokers without a replica or a vote boot 30 seconds later.
    fixture.cluster.getBrokers().stream()
        .filter(broker ->
            !hasLateBrokers || voterIds.contains(broker.getId()) || replicas.contains(broker))
        .forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(30);
    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(90);

    assertThat(fixture.listSegments())
        .as("topic_retention_runs=%d", fixture.sumCounter("topic_retention_runs"))
        .extracting(SegmentInfo::getBaseOffset)
        .contains(0L);
    fixture.verifyRecords(TOPIC);
  }

  /** Of the three voters that remain, two agree on a wrong time. Seals must still proceed. */
  @ParameterizedTest(name = "shiftDays={0}")
  @ValueSource(ints = {-30, 30})
  void keepsRecordsWhileWrongClocksAreMajorityOfRunningVoters(int shiftDays) {
    var fixture =
        new ClusterFixture(
            6, settings -> settings.withValue(HostingSettings.REPLACEMENT_DELAY, "1h"));
    fixture.appendRecords(40);
    List<SimulatedBroker> voters =
        fixture.getShard(0).getVoterIdsList().stream()
            .map(id -> fixture.cluster.findBroker(id).orElseThrow())
            .toList();
    voters
        .subList(0, 2)
        .forEach(voter -> voter.getMachine().shiftWallClock(Duration.ofDays(shiftDays)));
    for (SimulatedBroker voter : voters.subList(2, 4)) {
      voter.getMachine().killProcess();
      fixture.runSeconds(70);
      fixture.appendRecords(40);
    }
    fixture.runSeconds(70);
    fixture.appendRecords(40);

    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(130);
    assertThat(fixture.sumCounter("topic_retention_runs")).isZero();
    fixture.verifyRecords(TOPIC);
  }
}
