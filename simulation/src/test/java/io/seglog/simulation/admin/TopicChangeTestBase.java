package io.seglog.simulation.admin;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.fixture.ClusterFixture;

/** Three brokers with one topic, for tests of Kafka's topic changes. */
abstract class TopicChangeTestBase {
  static final String LIBRDKAFKA = "librdkafka";

  final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);

  /** A trim to offset 0 changes nothing, and reports the start offset. */
  long findStartOffset() {
    return fixture.<Long>requireSuccess(
        callback -> fixture.admin.trimRange(new TopicRange(TOPIC, 0), 0, callback));
  }

  SimulatedKafkaClient connectClient(int brokerIndex, String softwareName) {
    return new SimulatedKafkaClient(
        fixture.cluster,
        fixture.client.getEnvironment(),
        fixture.cluster.getBrokers().get(brokerIndex),
        softwareName);
  }

  Result<TopicInfo> lookUpTopic(String name) {
    return fixture.simulator.awaitResult(callback -> fixture.admin.lookupTopic(name, callback));
  }
}
