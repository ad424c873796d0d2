package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerState;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.util.List;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client without retries deletes a group that was written on another coordinator. */
class GroupDeletionAfterDrainTest {
  private static final String TOPIC = "clicks";
  private static final String LIBRARY = "kafka-python";

  private final GroupCluster cluster = new GroupCluster(3);

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void acceptsFirstDeletionOnConnectionThatPrecedesDrain() {
    assertThat(deleteGroup(connectBeforeDrain())).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsRepeatedDeletion() {
    assertThat(deleteGroup(connectBeforeDrain())).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

    assertThat(deleteGroup(cluster.connectKafkaClient(LIBRARY))).isEqualTo(Errors.NONE);
    assertThat(cluster.fetchOffsets(TOPIC)).isEmpty();
  }

  private SimulatedKafkaClient connectBeforeDrain() {
    cluster.createTopic(TOPIC, 1);
    SimulatedKafkaClient client = cluster.connectKafkaClient(LIBRARY);
    SimulatedBroker coordinator = cluster.drainCoordinator();
    cluster.sendCommit(null, TOPIC, 1);
    cluster.setState(coordinator, BrokerState.ACTIVE);
    return client;
  }

  private static Errors deleteGroup(SimulatedKafkaClient client) {
    var response =
        (DeleteGroupsResponseData)
            client.callApi(
                new DeleteGroupsRequestData().setGroupsNames(List.of(GroupCluster.GROUP)), 1);
    return Errors.forCode(response.results().find(GroupCluster.GROUP).errorCode());
  }
}
