package io.seglog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.systemtests.ClusterExtension;
import io.seglog.systemtests.TestCluster;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** With {@code acks=0}, sarama reads nothing, and sends a batch again only if its write fails. */
class ConnectionResetTest {
  @RegisterExtension final ClusterExtension cluster = new ClusterExtension(3, Map.of());

  @Test
  void failsFirstWriteOfIdleProducerAfterStop() {
    WireTopic topic = WireTopic.createTopic(cluster, 1, Map.of());
    var request = topic.createProduce(0, WireTopic.createBatch(1, 0, 1)).setAcks((short) 0);
    int leaderId = topic.findLeaderId(0);
    try (var connection = new WireClient(cluster, leaderId)) {
      connection.sendRequest(request, WireTopic.PRODUCE_VERSION);
      TestCluster.waitUntil("the batch is stored", () -> topic.findEndOffset(0) == 1);
      cluster.stopBrokers(List.of(leaderId));

      assertThatThrownBy(() -> connection.sendRequest(request, WireTopic.PRODUCE_VERSION))
          .isInstanceOf(UncheckedIOException.class);
    }
  }
}
