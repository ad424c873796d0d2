package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An active broker lifts the write quota for its stopping peers, and must apply it again. */
class QuotaAfterPeerStopTest extends SecuredClusterTest {
  private static final String TOPIC = "limited.stream";
  private static final String DELAY_METRIC = "security_quota_delays_total";

  /** Sends 200 kB/s with {@code acks=0} and, like sarama, never reads the end of the stream. */
  private static final String SCRIPT =
      """
      import os, sys, time
      from kafka import KafkaClient
      from kafka.protocol.produce import ProduceRequest
      from kafka.record.default_records import DefaultRecordBatchBuilder
      client = KafkaClient(
          bootstrap_servers=sys.argv[1], security_protocol="SASL_SSL", ssl_cafile=sys.argv[2], api_version=(2, 1, 0),
          sasl_mechanism="SCRAM-SHA-256", sasl_plain_username="limited", sasl_plain_password=input())
      client.poll(future=client.cluster.request_update())
      leader_id = int(sys.argv[4])
      while not client.ready(leader_id):
          client.poll(100)
      builder = DefaultRecordBatchBuilder(2, 0, False, -1, -1, -1, 1 << 20)
      builder.append(0, None, None, bytes(10000), [])
      request = ProduceRequest[7](None, 0, 30000, [(sys.argv[3], [(0, bytes(builder.build()))])])
      while not os.path.exists(sys.argv[5]):
          client._conns[leader_id].send(request)
          assert client.connected(leader_id)
          time.sleep(0.05)
      """;

  @Test
  void delaysAppendsAgainAfterPeersHaveRestarted() throws IOException, InterruptedException {
    int leaderId =
        cluster.getAdmin().createTopic(TOPIC, 1, Map.of()).join().getRoutes(0).getLeaderId();
    Path stopMarker = files.root().resolve("stop");
    var producer =
        startPythonClient(SCRIPT, TOPIC, String.valueOf(leaderId), stopMarker.toString());
    try {
      TestCluster.waitUntil("the quota delays appends", () -> sumMetric(DELAY_METRIC) > 10);
      List<Integer> peerIds = Stream.of(0, 1, 2).filter(id -> id != leaderId).toList();
      cluster.stopBrokers(peerIds);
      cluster.restartBrokers(peerIds);
      // The last bypass of the quota started before the peers exited.
      Thread.sleep(Duration.ofSeconds(5));

      long delayCount = sumMetric(DELAY_METRIC);
      Thread.sleep(Duration.ofSeconds(3));
      assertThat(sumMetric(DELAY_METRIC)).isGreaterThan(delayCount);
    } finally {
      Files.createFile(stopMarker);
    }
    producer.join().requireSuccess();
  }
}
