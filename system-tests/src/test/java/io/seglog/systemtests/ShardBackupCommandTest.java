package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.seglog.cli.launcher.TemporaryCluster;
import io.seglog.protocol.message.ShardInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Backs up a secured cluster of real brokers, and recovers it after the loss of all Raft files. */
class ShardBackupCommandTest {
  private static final String OPTIONS = " --timeout 60s";

  @RegisterExtension
  final ClusterExtension cluster = ClusterExtension.createSecured(3, /* shardCount= */ 2);

  @Test
  void recoversEveryRecordAndNoRevokedRule(@TempDir Path directory) throws IOException {
    Path backup = directory.resolve("backup");
    runCommand("topic create events --ranges 1 --config segment.bytes=4096");
    produceLines("events", 0, 1000);
    runCommand("consume events --from-beginning --until-end --group readers");
    runCommand("access add allow revoked read topic events");
    assertThat(runCommand("shard backup " + backup)).startsWith("Wrote 2 of 2 shards");
    runCommand("access remove allow revoked read topic events");
    produceLines("events", 1000, 2000);
    runCommand("topic create later --ranges 1");
    produceLines("later", 0, 1000);

    assertThat(formatPermissions(backup)).isEqualTo("rwx------");
    assertThat(formatPermissions(backup.resolve("shard-0.backup"))).isEqualTo("rw-------");
    cluster.runCommand("shard backup " + backup).requireFailure(1, "is not empty");
    assertThat(readLogs()).containsPattern("principal=\"admin\" .* action=backup-shard");
    destroyRaftFiles();
    cluster
        .runCommand("shard backup --timeout 10s " + directory.resolve("incomplete"))
        .requireFailure(75, "shard 1 has no file");
    assertThat(directory.resolve("incomplete")).isEmptyDirectory();
    assertRefusals(backup, directory.resolve("damaged.backup"));

    List<JsonObject> reports =
        cluster.getAdmin().describeCluster().join().getShardsList().stream()
            .map(ShardInfo::getShardId)
            .map(shardId -> CompletableFuture.supplyAsync(() -> recoverShard(shardId, backup)))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .toList();

    // Every broker has restarted, so only their disks have the name of the later topic.
    assertThat(reports)
        .flatMap(report -> report.getAsJsonArray("added_topic_names").asList())
        .map(name -> name.getAsString())
        .containsExactly("later");
    produceLines("events", 2000, 2010);
    assertThat(consumeLines("events")).isEqualTo(formatLines(0, 2010));
    assertThat(consumeLines("events --group readers")).isEqualTo(formatLines(1000, 2010));
    assertThat(consumeLines("later")).isEqualTo(formatLines(0, 1000));
    runCommand("access restore --accept-data-loss");
    assertThat(runCommand("access list")).doesNotContain("revoked");
  }

  private void assertRefusals(Path backup, Path damagedFile) throws IOException {
    String command = "shard recover 0 --accept-data-loss" + OPTIONS + " --backup ";
    cluster.runCommand(command + backup.resolve("shard-1.backup")).requireFailure(1, "of shard 1");
    cluster.runCommand(command + damagedFile).requireFailure(1, "does not exist");
    cluster.runCommand(command + backup.getParent()).requireFailure(1, "none of the 0 readable");
    byte[] bytes = Files.readAllBytes(backup.resolve("shard-0.backup"));
    List<Map.Entry<byte[], String>> contentsAndMessages =
        List.of(
            Map.entry(flipBit(bytes, 0), "is not a shard backup"),
            Map.entry(flipBit(bytes, 40), "its header has a wrong checksum"),
            Map.entry(flipBit(bytes, bytes.length - 1), "is damaged: its state"),
            Map.entry(Arrays.copyOf(bytes, 40), "is truncated"),
            Map.entry(Arrays.copyOf(bytes, bytes.length - 1), "is truncated"));
    for (Map.Entry<byte[], String> entry : contentsAndMessages) {
      Files.write(damagedFile, entry.getKey());
      cluster.runCommand(command + damagedFile).requireFailure(1, entry.getValue());
    }
  }

  private static byte[] flipBit(byte[] bytes, int index) {
    byte[] changed = bytes.clone();
    changed[index] ^= 1;
    return changed;
  }

  private void destroyRaftFiles() {
    cluster.killBrokers(cluster.getBrokerIds());
    cluster
        .readState()
        .brokers()
        .forEach(broker -> TemporaryCluster.deleteDirectory(Path.of(broker.dataDir(), "raft")));
    cluster.restartBrokers(cluster.getBrokerIds());
  }

  private JsonObject recoverShard(int shardId, Path backup) {
    CommandResult result =
        cluster.runCommand(
            "shard recover %d --accept-data-loss --json --backup %s%s"
                .formatted(shardId, backup, OPTIONS));
    result.requireSuccess();
    return result.parseJson().getAsJsonObject();
  }

  private String runCommand(String command) {
    return cluster.runCommand(command + OPTIONS).requireSuccess();
  }

  private void produceLines(String topic, int firstNumber, int endNumber) {
    cluster
        .runCommand("produce " + topic + OPTIONS, formatLines(firstNumber, endNumber))
        .requireSuccess();
  }

  private String consumeLines(String arguments) {
    return runCommand("consume --from-beginning --until-end " + arguments);
  }

  private String readLogs() throws IOException {
    var logs = new StringBuilder();
    for (var broker : cluster.readState().brokers()) {
      logs.append(Files.readString(Path.of(broker.logFile())));
    }
    return logs.toString();
  }

  private static String formatLines(int firstNumber, int endNumber) {
    return IntStream.range(firstNumber, endNumber)
        .mapToObj(number -> number + "\n")
        .collect(Collectors.joining());
  }

  private static String formatPermissions(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
