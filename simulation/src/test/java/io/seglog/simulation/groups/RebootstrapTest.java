package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/**
 * A Java consumer discards its metadata while it reaches no broker, and rebalances if it finds its
 * coordinator before a poll has begun with new metadata.
 */
class RebootstrapTest {
  private final GroupCluster cluster = new GroupCluster(3);

  @Test
  void namesCoordinatorAfterFullRestartOnlyOnceClientCanHaveMetadata() {
    restartBrokers(cluster.brokers.getBrokers());
    for (SimulatedBroker broker : cluster.brokers.getBrokers()) {
      SimulatedKafkaClient consumer = cluster.connectKafkaClient(broker, SimulatedKafkaClient.JAVA);
      consumer.callApi(new MetadataRequestData(), 12);
      assertThat(findCoordinator(consumer)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
      cluster.simulator.runFor(Duration.ofSeconds(4));
      assertThat(findCoordinator(consumer)).isEqualTo(Errors.NONE);
    }

    cluster.simulator.runFor(Duration.ofSeconds(20));
    assertThat(findCoordinator(cluster.connectKafkaClient())).isEqualTo(Errors.NONE);
  }

  @Test
  void namesCoordinatorAtOnceInNewClusterAndAfterRestartOfOneBroker() {
    for (SimulatedBroker broker : cluster.brokers.getBrokers()) {
      assertThat(findCoordinator(cluster.connectKafkaClient(broker, SimulatedKafkaClient.JAVA)))
          .isEqualTo(Errors.NONE);
      cluster.simulator.runFor(Duration.ofSeconds(5)); // The broker stores its member table.
      restartBrokers(List.of(broker));
      assertThat(findCoordinator(cluster.connectKafkaClient(broker, SimulatedKafkaClient.JAVA)))
          .isEqualTo(Errors.NONE);
    }
  }

  @Test
  void disconnectsOnceIfSeveralTopicsLackRoutesDuringStart() {
    var request = new MetadataRequestData().setAllowAutoTopicCreation(false);
    for (int index = 0; index < 10; index++) {
      cluster.createTopic("topic-" + index, 1);
      request.topics().add(new MetadataRequestTopic().setName("topic-" + index));
    }
    cluster.simulator.runFor(Duration.ofSeconds(5)); // The brokers store their member tables.
    cluster.brokers.getBrokers().forEach(broker -> broker.getMachine().killProcess());
    SimulatedBroker broker = cluster.brokers.getBrokers().getFirst();
    broker.restartProcess();
    cluster.simulator.runFor(Duration.ofSeconds(1));

    SimulatedKafkaClient consumer = cluster.connectKafkaClient(broker, SimulatedKafkaClient.JAVA);
    consumer.sendRequest(request, 12);

    assertThat(consumer.awaitResponse()).isEmpty();
    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(broker.getMachine().isProcessRunning()).isTrue();
  }

  private void restartBrokers(List<SimulatedBroker> brokers) {
    brokers.forEach(broker -> broker.getMachine().killProcess());
    cluster.simulator.runFor(Duration.ofSeconds(5));
    brokers.forEach(SimulatedBroker::restartProcess);
    cluster.runUntil(() -> brokers.stream().allMatch(SimulatedBroker::isReady));
  }

  private static Errors findCoordinator(SimulatedKafkaClient client) {
    var request = new FindCoordinatorRequestData().setKey(GroupCluster.GROUP);
    return Errors.forCode(((FindCoordinatorResponseData) client.callApi(request, 3)).errorCode());
  }
}
