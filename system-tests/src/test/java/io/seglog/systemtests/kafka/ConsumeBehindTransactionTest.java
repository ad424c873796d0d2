package io.seglog.systemtests.kafka;

import static io.seglog.systemtests.kafka.JavaClients.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.cli.launcher.TemporaryCluster;
import io.seglog.systemtests.ClusterExtension;
import io.seglog.systemtests.CommandResult;
import io.seglog.systemtests.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** {@code consume --until-end} on a range whose last records a transaction holds back. */
class ConsumeBehindTransactionTest {
  private static final String CONSUME = "consume events --from-beginning --until-end --timeout 5s";

  @RegisterExtension final ClusterExtension cluster = new ClusterExtension(3, Map.of());

  @Test
  void warnsOfOpenTransactionAndFailsAtOneWithoutOutcome(@TempDir Path directory) {
    Path backup = directory.resolve("backup");
    cluster.getAdmin().createTopic("events", 1, Map.of()).join();
    cluster.runCommand("produce events", "before\n").requireSuccess();
    cluster.runCommand("shard backup --timeout 60s " + backup).requireSuccess();
    var producer =
        new JavaClients(cluster)
            .createProducer(Map.of("transactional.id", "job", "transaction.timeout.ms", 600_000));
    producer.initTransactions();
    producer.beginTransaction();
    awaitResult(producer.send(new ProducerRecord<>("events", "open")));
    cluster.runCommand("produce events", "after\n").requireSuccess();

    CommandResult behindOpen = cluster.runCommand(CONSUME);

    assertThat(behindOpen.requireSuccess()).isEqualTo("before\n");
    assertThat(behindOpen.error()).contains("1 ranges end at an open transaction");

    // The backup has no register for the id.
    cluster.killBrokers(cluster.getBrokerIds());
    producer.close(Duration.ZERO);
    recoverShards(backup);
    TestCluster.waitUntil(
        "the outcome is unknown",
        () -> {
          var _ = cluster.runCommand("consume events --until-end --read-uncommitted");
          return cluster.runCommand("transaction list").output().contains("unknown");
        });

    for (String options : List.of("", " --group readers")) {
      CommandResult behindUnknown = cluster.runCommand(CONSUME + options);
      assertThat(behindUnknown.output()).as("%s", behindUnknown).isEqualTo("before\n");
      assertThat(behindUnknown.exitStatus()).isEqualTo(75);
      assertThat(behindUnknown.error()).contains("ranges [0] await the marker");
    }
  }

  private void recoverShards(Path backup) {
    cluster
        .readState()
        .brokers()
        .forEach(broker -> TemporaryCluster.deleteDirectory(Path.of(broker.dataDir(), "raft")));
    cluster.restartBrokers(cluster.getBrokerIds());
    String command = "shard recover --accept-data-loss --timeout 60s --backup " + backup + " ";
    cluster.getAdmin().describeCluster().join().getShardsList().stream()
        .map(shard ->
            CompletableFuture.supplyAsync(() -> cluster.runCommand(command + shard.getShardId())))
        .toList()
        .forEach(recovery -> recovery.join().requireSuccess());
  }
}
