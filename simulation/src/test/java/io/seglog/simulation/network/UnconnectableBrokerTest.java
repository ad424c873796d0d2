package io.seglog.simulation.network;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.membership.Member;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.Problem;
import io.seglog.server.ControlLoop;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** New connections to one broker time out, while its open connections and gossip continue. */
class UnconnectableBrokerTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void servesLookupsOfOtherBrokers(int brokerCount) {
    var fixture = new ClusterFixture(brokerCount, 1, settings -> settings);
    TopicId topicId = TopicId.fromKey(fixture.createTopic(TOPIC).getTopicId());
    int leaderId = fixture.getShard(0).getLeaderId();
    setSynDropped(fixture, leaderId, true);

    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      if (broker.getId() != leaderId) {
        requireLookup(fixture, broker.findInstance().orElseThrow().controlLoop(), topicId);
      }
    }
  }

  @Test
  void namesBrokerInStatus() {
    var fixture = new ClusterFixture(3, settings -> settings);
    int leaderId = fixture.getShard(0).getLeaderId();
    setSynDropped(fixture, leaderId, true);

    assertThat(fixture.getHealth().getProblemsList())
        .map(Problem::getDescription)
        .contains("brokers to which a new connection fails: " + leaderId);

    setSynDropped(fixture, leaderId, false);
    assertThat(fixture.getHealth().getProblemsList()).isEmpty();
  }

  @Test
  void blocksStopsOfOtherBrokers() {
    var fixture = new ClusterFixture(3, settings -> settings);
    int followerId = (fixture.getShard(0).getLeaderId() + 1) % 3;
    setSynDropped(fixture, followerId, true);

    assertThat(fixture.getHealth().getStopBlockersMap())
        .hasSize(2)
        .doesNotContainKey(followerId)
        .containsValue("there are brokers to which a new connection fails: " + followerId);
  }

  @Test
  void servesActiveRangeToNewClient() {
    var fixture = createProbingCluster();
    fixture.appendRecords(1);
    setSynDropped(fixture, fixture.listActiveReplicas().getFirst().getId(), true);
    fixture.appendRecords(1);

    var readIds = new TreeMap<Long, Long>();
    ClusterFixture.startConsumer(
        fixture.cluster.addClient(Duration.ofSeconds(60)), TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.runSeconds(30);

    assertThat(readIds).isEqualTo(fixture.getRecordIds(TOPIC));
  }

  @Test
  void handsOverLoadOnlyWhileMostBrokersCanTakeIt() {
    var fixture = createProbingCluster();
    var membership =
        fixture
            .cluster
            .findBroker(0)
            .orElseThrow()
            .findInstance()
            .orElseThrow()
            .controlLoop()
            .membership();

    setSynDropped(fixture, 0, true);
    assertThat(membership.listMembers())
        .map(Member::acceptsLoad)
        .containsExactly(false, true, true);

    setSynDropped(fixture, 1, true);
    assertThat(membership.listMembers()).allMatch(Member::acceptsLoad);

    setSynDropped(fixture, 0, false);
    assertThat(membership.listMembers())
        .map(Member::acceptsLoad)
        .containsExactly(true, false, true);
  }

  @Test
  void keepsRangesIfAllBrokersBecomeUnconnectableAtOnce() {
    var fixture = createProbingCluster();
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      fixture.simulator.getNetwork().setSynDropped(broker.getMachine().getHostName(), true);
    }

    var membership = fixture.cluster.getBrokers().getFirst().findMembership().orElseThrow();
    for (int second = 0; second < 60; second++) {
      fixture.runSeconds(1);
      assertThat(membership.listMembers()).allMatch(Member::acceptsLoad);
    }
    assertThat(membership.listMembers()).allMatch(member -> member.load().getUnconnectable());
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1"})
  void keepsShardQuorumAfterAnotherBrokerCrashes(int unconnectableId, int crashedId) {
    var fixture = createProbingCluster();
    TopicId topicId = TopicId.fromKey(fixture.createTopic("other").getTopicId());
    setSynDropped(fixture, unconnectableId, true);

    fixture.cluster.findBroker(crashedId).orElseThrow().getMachine().killProcess();

    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      if (broker.getId() != crashedId) {
        requireLookup(fixture, broker.findInstance().orElseThrow().controlLoop(), topicId);
      }
    }
  }

  @Test
  void recoversRangeOfCrashedLeaderWhileThirdBrokerIsUnconnectable() {
    var fixture = createProbingCluster();
    fixture.appendRecords(1);
    setSynDropped(fixture, fixture.listActiveReplicas().getLast().getId(), true);
    fixture.appendRecords(1);

    fixture.listActiveReplicas().getFirst().getMachine().killProcess();
    fixture.sendRecord(TOPIC);
    fixture.awaitAppends();

    assertThat(fixture.appendFailures).isEmpty();
  }

  /** A Kafka client connects to the coordinator, while any broker forwards native requests. */
  @Test
  void namesConnectableCoordinatorToKafkaClient() {
    var fixture = createProbingCluster();
    int coordinatorId = findCoordinatorId(fixture, 0);

    setSynDropped(fixture, coordinatorId, true);

    assertThat(findCoordinatorId(fixture, (coordinatorId + 1) % 3))
        .isNotNegative()
        .isNotEqualTo(coordinatorId);
  }

  private static int findCoordinatorId(ClusterFixture fixture, int brokerId) {
    var client =
        new SimulatedKafkaClient(
            fixture.cluster,
            fixture.client.getEnvironment(),
            fixture.cluster.findBroker(brokerId).orElseThrow(),
            SimulatedKafkaClient.JAVA);
    var request = new FindCoordinatorRequestData().setKey("billing");
    return ((FindCoordinatorResponseData) client.callApi(request, 3)).nodeId();
  }

  /** Waits until each broker has a connection to its observers. */
  private static ClusterFixture createProbingCluster() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.runSeconds(20);
    return fixture;
  }

  static void requireLookup(ClusterFixture fixture, ControlLoop control, TopicId topicId) {
    fixture.<OperationResult>requireSuccess(callback ->
        control
            .environment()
            .eventLoop()
            .execute(() ->
                control
                    .router()
                    .submitOperation(
                        Operations.createLookup(topicId), TimeUnit.SECONDS.toNanos(15), callback)));
  }

  /** Also waits until idle pooled channels have closed. */
  private static void setSynDropped(ClusterFixture fixture, int brokerId, boolean dropped) {
    String hostName = fixture.cluster.findBroker(brokerId).orElseThrow().getMachine().getHostName();
    fixture.simulator.getNetwork().setSynDropped(hostName, dropped);
    fixture.runSeconds(70);
  }
}
