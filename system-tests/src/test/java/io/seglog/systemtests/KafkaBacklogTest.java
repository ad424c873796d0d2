package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.ClientMethods;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A graceful stop stores the records with {@code acks=0} that a write quota has delayed. */
class KafkaBacklogTest extends SecuredClusterTest {
  private static final String TOPIC = "limited.backlog";
  private static final int RECORD_COUNT = 60_000;

  /**
   * The producer stays connected until the broker ends the stream, which OpenSSL calls an error.
   */
  private static final String SCRIPT =
      """
      import sys, time, confluent_kafka
      errors = []
      producer = confluent_kafka.Producer({
          "bootstrap.servers": sys.argv[1], "security.protocol": "SASL_SSL", "ssl.ca.location": sys.argv[2],
          "sasl.mechanism": "SCRAM-SHA-256", "sasl.username": "limited", "sasl.password": input(),
          "acks": 0, "error_cb": errors.append})
      for index in range(int(sys.argv[4])):
          producer.produce(sys.argv[3], str(index))
      assert producer.flush(60) == 0
      open(sys.argv[5], "w").close()
      deadline = time.monotonic() + 30
      while not errors and time.monotonic() < deadline:
          producer.poll(0.1)
      """;

  @Test
  void storesThrottledBacklogOverTlsAtGracefulStop() {
    int leaderId =
        cluster.getAdmin().createTopic(TOPIC, 1, Map.of()).join().getRoutes(0).getLeaderId();
    var flushMarker = files.root().resolve("flushed");
    var producer =
        startPythonClient(SCRIPT, TOPIC, String.valueOf(RECORD_COUNT), flushMarker.toString());
    TestCluster.waitUntil("the producer has flushed", () -> flushMarker.toFile().exists());
    cluster.stopBrokers(List.of(leaderId));
    producer.join().requireSuccess();
    cluster.restartBrokers(List.of(leaderId));

    assertThat(
            cluster
                .getAdmin()
                .findOffset(new TopicRange(TOPIC, 0), ClientMethods.LATEST_TIMESTAMP)
                .join()
                .getOffset())
        .isEqualTo(RECORD_COUNT);
  }
}
