package io.seglog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.Route;
import io.seglog.systemtests.ClusterExtension;
import io.seglog.systemtests.Programs;
import io.seglog.systemtests.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Real clients cross the gap that an unclean seal leaves. */
class UncleanSealClientsTest {
  private static final List<String> SCRIPTS =
      List.of("kafkajs_client.cjs", "kafka_python_client.py");
  private static final int RANGE_COUNT = 4;

  /** Six brokers give a shard five voters, so it survives the loss of two. */
  @RegisterExtension final ClusterExtension cluster = new ClusterExtension(6, Map.of());

  @Test
  void readsRecordsOnBothSidesOfGap() {
    String topic = "events";
    cluster.getAdmin().createTopic(topic, RANGE_COUNT, Map.of()).join();
    produceToAllRanges(topic, "first");
    cluster.waitUntilHealthy();
    Route route = cluster.getAdmin().lookupTopic(topic).join().getRoutes(0);
    List<Integer> lostIds = List.of(route.getLeaderId(), route.getFollowerIds(0));
    cluster.pauseBrokers(lostIds);
    cluster.killBrokers(lostIds);
    declareBrokersLost(lostIds, "");
    cluster.runCommand("topic seal-unclean events --range 0 --accept-data-loss").requireSuccess();
    for (int index = 1; index < RANGE_COUNT; index++) {
      // The command refuses a range that has kept two replicas.
      cluster.runCommand("topic seal-unclean events --accept-data-loss --range " + index);
    }
    for (String options : List.of("--range 0", "--group until-gap")) {
      assertThat(
              cluster
                  .runCommand("consume events --from-beginning --until-end " + options)
                  .requireSuccess())
          .contains("first");
    }
    produceToAllRanges(topic, "last");

    String bootstrap = cluster.readState().kafkaBootstrap();
    assertThat(
            cluster
                .runCommand("consume events --range 0 --from-beginning --until-end --print-offset")
                .requireSuccess())
        .isEqualTo("0:0\tfirst\n0:1000000001\tlast\n");
    var kcat =
        new ProcessBuilder(
            "kcat", "-C", "-e", "-q", "-b", bootstrap, "-t", topic, "-p", "0", "-o", "5", "-f",
            "%o %s");
    assertThat(Programs.runProgram(kcat, "").requireSuccess()).isEqualTo("1000000001 last");
    assertThat(readOffsets(bootstrap, new TopicPartition(topic, 0)))
        .containsExactly(0L, 1_000_000_001L);
    for (String script : SCRIPTS) {
      cluster.runCommand("group delete events");
      assertThat(
              ClientScripts.startScript(script, "", List.of(bootstrap, topic, "consume", "last"))
                  .join())
          .contains("0 0 first", "0 1000000001 last");
    }
  }

  @Test
  void reachesEndOfRangeWhoseLastRecordsAreLost() {
    cluster.runCommand("topic create events").requireSuccess();
    cluster.runCommand("produce events", "first").requireSuccess();
    cluster.waitUntilHealthy();
    Route route = cluster.getAdmin().lookupTopic("events").join().getRoutes(0);
    List<Integer> laggingIds = List.of(route.getFollowerIds(1));
    List<Integer> lostIds = List.of(route.getLeaderId(), route.getFollowerIds(0));
    cluster.pauseBrokers(laggingIds);
    cluster.runCommand("produce events", "lost").requireSuccess();
    TestCluster.waitUntil(
        "the segment of the paused follower is sealed",
        () -> cluster.runCommand("topic describe events").output().contains("SEALED"));
    cluster.killBrokers(laggingIds);
    cluster.killBrokers(lostIds);
    cluster.restartBrokers(laggingIds);
    // A broker that knows of no loss must not report the range as readable.
    assertThat(
            cluster
                .runCommand("topic seal-unclean events --range 0 --accept-data-loss --timeout 3s")
                .exitStatus())
        .isNotZero();
    declareBrokersLost(lostIds, " --accept-data-loss");
    TestCluster.waitUntil(
        "the range is sealed uncleanly",
        () ->
            cluster
                    .runCommand("topic seal-unclean events --range 0 --accept-data-loss")
                    .exitStatus()
                == 0);

    for (String options : List.of("--range 0", "--group readers")) {
      assertThat(
              cluster
                  .runCommand("consume events --from-beginning --until-end " + options)
                  .requireSuccess())
          .startsWith("first\n");
    }
  }

  private void declareBrokersLost(List<Integer> brokerIds, String options) {
    for (int brokerId : brokerIds) {
      cluster.runCommand("broker declare-lost " + brokerId + options).requireSuccess();
    }
  }

  private void produceToAllRanges(String topic, String value) {
    for (int index = 0; index < RANGE_COUNT; index++) {
      cluster.runCommand("produce %s --range %d".formatted(topic, index), value).requireSuccess();
    }
  }

  private static List<Long> readOffsets(String bootstrap, TopicPartition partition) {
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", bootstrap),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      var offsets = new ArrayList<Long>();
      TestCluster.waitUntil(
          "the Java consumer has two records",
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> offsets.add(record.offset()));
            return offsets.size() >= 2;
          });
      return offsets;
    }
  }
}
