package io.seglog.systemtests.groups;

import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.systemtests.TestCluster;
import io.seglog.systemtests.driver.Driver;
import io.seglog.systemtests.driver.Driver.GroupProtocol;
import io.seglog.systemtests.driver.KafkaDriver;
import io.seglog.systemtests.driver.NativeDriver;
import java.util.Map;

/** The protocol of a group member. The last two are values of Kafka's {@code group.protocol}. */
enum Protocol {
  NATIVE,
  CLASSIC,
  CONSUMER;

  Driver createDriver(TestCluster cluster) {
    return this == NATIVE
        ? new NativeDriver(cluster.createClientConfig())
        : new KafkaDriver(cluster.readState().kafkaBootstrap(), _ -> Map.of());
  }

  Driver.Member joinGroup(Driver driver, GroupConsumerConfig config) {
    return driver.joinGroup(
        config,
        this == CLASSIC ? GroupProtocol.CLASSIC : GroupProtocol.CONSUMER,
        /* rebalanceListener= */ null);
  }
}
