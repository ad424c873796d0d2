package io.seglog.systemtests;

import static io.seglog.systemtests.SecurityFiles.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.cli.launcher.Ports;
import io.seglog.cli.launcher.TemporaryCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logins after all five brokers have stopped, and two of the three voters of shard 0 stay down. */
class LoginDuringOutageTest {
  private static final int BROKER_COUNT = 5;

  /** Covers a failed read of the head, the survey of the brokers, and the read of the flag. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(12);

  private SecurityFiles files;
  private TestCluster cluster;
  private List<Integer> stoppedIds;
  private List<Integer> runningIds;

  @BeforeEach
  void writeSecurityFiles(@TempDir Path directory) throws Exception {
    files = new SecurityFiles(directory).createDirectory();
    files.addUser("alice", "allow alice describe cluster");
    files.appendLines("access.conf", "allow bob alter cluster");
  }

  @AfterEach
  void closeCluster() {
    try (TestCluster _ = cluster) {
      cluster.requireNoUnexpectedExit();
    }
  }

  @Test
  void admitsUsersOfTheFilesIfAnotherShardConfirmsThatNothingWasStored() {
    startCluster(/* shardCount= */ 2);
    cluster.killBrokers(cluster.getBrokerIds());
    cluster.restartBrokers(runningIds);
    waitForStatus(runningIds, "alice", 200);
  }

  /** Old disks from before a stored deny rule give the same state. */
  @Test
  void defersUsersOfTheFilesAfterTheRecoveryOfTheOnlyShardUntilTheRestore() throws Exception {
    startCluster(/* shardCount= */ 1);
    cluster.killBrokers(cluster.getBrokerIds());
    cluster.restartBrokers(runningIds);
    cluster.runCommand("shard recover 0 --accept-data-loss").requireSuccess();
    requireDeferredLogins(runningIds);

    cluster.runCommand("access restore --accept-data-loss").requireSuccess();
    waitForStatus(runningIds, "alice", 200);
  }

  @Test
  void defersUsersOfTheFilesWhileOnlyOldDisksRun() throws Exception {
    startCluster(/* shardCount= */ 1);
    List<Integer> voterIds = listVoterIds(0);
    List<Integer> restoredIds = runningIds.stream().filter(id -> !voterIds.contains(id)).toList();

    cluster.killBrokers(cluster.getBrokerIds());
    runningIds.forEach(id -> copyDisk(id, "-old"));
    cluster.restartBrokers(cluster.getBrokerIds());
    cluster.waitUntilHealthy();
    cluster.runCommand("user set bob", PASSWORD).requireSuccess();
    cluster.runCommand("access add deny alice describe cluster").requireSuccess();
    waitForStatus(cluster.getBrokerIds(), "alice", 403);
    waitForStatus(cluster.getBrokerIds(), "bob", 200);

    cluster.killBrokers(cluster.getBrokerIds());
    runningIds.forEach(id -> copyDisk(id, "-new"));
    runningIds.forEach(id -> replaceDisk(id, "-old"));
    cluster.restartBrokers(runningIds);
    requireDeferredLogins(runningIds);
    assertThat(
            files.readMetric(
                cluster.readState().getBroker(runningIds.getFirst()), "access_policy_version"))
        .as("answer to the administrator")
        .isZero();
    int currentId = stoppedIds.getFirst();
    cluster.restartBrokers(List.of(currentId));
    requireDeferredLogins(Stream.concat(runningIds.stream(), Stream.of(currentId)).toList());

    cluster.killBrokers(cluster.getBrokerIds());
    runningIds.forEach(id -> replaceDisk(id, "-new"));
    restoredIds.forEach(id -> replaceDisk(id, "-old"));
    cluster.restartBrokers(runningIds);
    requireDeferredLogins(runningIds);

    cluster.runCommand("shard recover 0 --accept-data-loss").requireSuccess();
    requireDeferredLogins(runningIds);

    cluster.runCommand("access restore --accept-data-loss").requireSuccess();
    waitForStatus(runningIds, "alice", 200);
    waitForStatus(runningIds, "bob", 401);
  }

  /** Selects two voters of shard 0 that no other shard needs as {@code stoppedIds}. */
  private void startCluster(int shardCount) {
    cluster =
        new TestCluster(
            BROKER_COUNT,
            TestCluster.createOptions(
                shardCount, 1, Ports.findFreeBasePort(BROKER_COUNT), files.getBrokerSettings()));
    cluster.startCluster();
    List<Integer> requiredIds = shardCount == 1 ? List.of() : listVoterIds(1);
    stoppedIds = listVoterIds(0).stream().filter(id -> !requiredIds.contains(id)).limit(2).toList();
    assertThat(stoppedIds).hasSize(2);
    runningIds = cluster.getBrokerIds().stream().filter(id -> !stoppedIds.contains(id)).toList();
  }

  private List<Integer> listVoterIds(int shardId) {
    return cluster.getAdmin().describeCluster().join().getShards(shardId).getVoterIdsList();
  }

  private void requireDeferredLogins(List<Integer> brokerIds) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + OBSERVATION_TIME.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      for (String user : List.of("alice", "bob")) {
        assertThat(brokerIds).as(user).map(id -> requestStatus(id, user)).containsOnly(503);
      }
      Thread.sleep(500);
    }
  }

  private void waitForStatus(List<Integer> brokerIds, String user, int expectedStatus) {
    TestCluster.waitUntil(
        user + " gets status " + expectedStatus,
        () -> brokerIds.stream().allMatch(id -> requestStatus(id, user) == expectedStatus));
  }

  private int requestStatus(int brokerId, String user) {
    String output =
        files
            .requestPage(
                cluster.readState().getBroker(brokerId), "/metrics", "-u", user + ":" + PASSWORD)
            .output();
    return Integer.parseInt(output.substring(output.lastIndexOf('=') + 1).strip());
  }

  private void copyDisk(int brokerId, String suffix) {
    runProgram("cp", "-a", getDataPath(brokerId), getDataPath(brokerId) + suffix);
  }

  private void replaceDisk(int brokerId, String suffix) {
    TemporaryCluster.deleteDirectory(Path.of(getDataPath(brokerId)));
    runProgram("cp", "-a", getDataPath(brokerId) + suffix, getDataPath(brokerId));
  }

  private String getDataPath(int brokerId) {
    return cluster.readState().getBroker(brokerId).dataDir();
  }

  private static void runProgram(String... command) {
    Programs.runProgram(new ProcessBuilder(command), "").requireSuccess();
  }
}
