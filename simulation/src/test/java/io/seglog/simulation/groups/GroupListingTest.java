package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Membership;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Liveness;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A Kafka client merges one listing of each broker, and a group can move between the answers. */
class GroupListingTest {
  private static final String TOPIC = "clicks";
  private static final String STABLE_GROUP = GroupCluster.GROUP + " Stable";
  private static final Duration JAVA_RETRY_BACKOFF = Duration.ofMillis(100);

  private final GroupCluster cluster = new GroupCluster(5);

  @BeforeEach
  void createTopic() {
    cluster.createTopic(TOPIC, 1);
    cluster.simulator.runFor(Duration.ofMinutes(3));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void listsGroupThatMovesBetweenAnswers(boolean hasOffset, boolean returnsToCoordinator) {
    ClassicMember member = startMember();
    if (hasOffset) {
      assertThat(member.commitOffset(TOPIC, 0)).isEqualTo(Errors.NONE);
    }
    SimulatedBroker coordinator = cluster.getCoordinator();
    if (returnsToCoordinator) {
      cluster.drainCoordinator();
      cluster.simulator.runFor(Duration.ofMinutes(3));
    }
    SimulatedBroker formerCoordinator = cluster.getCoordinator();
    List<String> groups = listGroupsOfOthers(formerCoordinator, JAVA);

    cluster.setState(coordinator, returnsToCoordinator ? BrokerState.ACTIVE : BrokerState.DRAINING);
    groups.addAll(listGroups(formerCoordinator, JAVA));

    assertThat(groups).containsOnly(STABLE_GROUP);
  }

  /** The broker gives its groups up while it waits for the shards' entries. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void listsIdleGroupThatMovesDuringAnswer(int delayMillis) {
    assertThat(cluster.sendCommit(null, TOPIC, 0)).isEmpty();
    cluster.simulator.getNetwork().setLatency(Duration.ofMillis(1), Duration.ofMillis(1));
    SimulatedBroker coordinator = cluster.getCoordinator();
    SimulatedKafkaClient client = cluster.connectKafkaClient(coordinator, JAVA);
    client.sendRequest(new ListGroupsRequestData(), 4);
    cluster.simulator.runFor(Duration.ofMillis(delayMillis));

    cluster.setState(coordinator, BrokerState.DRAINING);

    assertThat(((ListGroupsResponseData) client.awaitResponse().orElseThrow()).groups()).hasSize(1);
  }

  /** librdkafka can discard one broker's error, together with all groups of that broker. */
  @Test
  void listsMovedGroupAtFormerCoordinatorForLibrdkafka() {
    startMember();
    SimulatedBroker formerCoordinator = cluster.drainCoordinator();

    assertThat(listGroups(formerCoordinator, "librdkafka")).containsExactly(STABLE_GROUP);

    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(listGroups(formerCoordinator, "librdkafka")).isEmpty();
    assertThat(listGroupsOfOthers(formerCoordinator, "librdkafka")).containsExactly(STABLE_GROUP);
  }

  /** The next coordinator has not loaded the group, and may not know of the crash yet. */
  @Test
  void listsGroupWithoutOffsetsAfterCrashOfItsCoordinator() {
    startMember();
    SimulatedBroker coordinator = cluster.getCoordinator();
    coordinator.getMachine().killProcess();
    cluster.runUntil(() -> !cluster.getCoordinator().equals(coordinator));

    var groups = new ArrayList<String>();
    for (SimulatedBroker broker : cluster.brokers.getBrokers()) {
      if (!broker.equals(coordinator)) {
        groups.addAll(listGroupsAfterCrash(broker, coordinator));
      }
    }
    assertThat(groups).containsOnly(STABLE_GROUP);
  }

  /** Only a broker that suspects {@code crashed} may refuse, and only until Java's first retry. */
  private List<String> listGroupsAfterCrash(SimulatedBroker broker, SimulatedBroker crashed) {
    Membership membership = broker.findMembership().orElseThrow();
    if (requireNonNull(membership.findMember(crashed.getId())).liveness() == Liveness.SUSPECT) {
      ListGroupsResponseData response = requestListing(broker, JAVA);
      if (Errors.forCode(response.errorCode()) != Errors.COORDINATOR_LOAD_IN_PROGRESS) {
        return formatGroups(response);
      }
      cluster.simulator.runFor(JAVA_RETRY_BACKOFF);
    }
    return listGroups(broker, JAVA);
  }

  private ClassicMember startMember() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    return member;
  }

  private List<String> listGroupsOfOthers(SimulatedBroker excluded, String library) {
    var groups = new ArrayList<String>();
    cluster.brokers.getBrokers().stream()
        .filter(broker -> !broker.equals(excluded))
        .forEach(broker -> groups.addAll(listGroups(broker, library)));
    return groups;
  }

  private List<String> listGroups(SimulatedBroker broker, String library) {
    return formatGroups(requestListing(broker, library));
  }

  private static List<String> formatGroups(ListGroupsResponseData response) {
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    return response.groups().stream()
        .map(group -> group.groupId() + " " + group.groupState())
        .toList();
  }

  private ListGroupsResponseData requestListing(SimulatedBroker broker, String library) {
    return (ListGroupsResponseData)
        cluster.connectKafkaClient(broker, library).callApi(new ListGroupsRequestData(), 4);
  }
}
