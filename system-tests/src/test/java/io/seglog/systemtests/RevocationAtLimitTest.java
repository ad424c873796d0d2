package io.seglog.systemtests;

import static io.seglog.systemtests.SecurityFiles.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.cli.launcher.Ports;
import java.nio.file.Path;
import java.util.HashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Access changes on a shard whose registers have no room for even one more document. */
class RevocationAtLimitTest {
  @Test
  void storesAndRemovesDenyRuleButRefusesUser(@TempDir Path directory) throws Exception {
    SecurityFiles files = new SecurityFiles(directory).createDirectory();
    files.addUser("alice", "allow alice describe cluster");
    var settings = new HashMap<>(files.getBrokerSettings());
    settings.put("metadata.shard.max.register.bytes", "1KiB");
    try (var cluster =
        new TestCluster(3, TestCluster.createOptions(1, 1, Ports.findFreeBasePort(3), settings))) {
      cluster.startCluster();

      cluster.runCommand("access add deny alice describe cluster").requireSuccess();

      assertThat(cluster.runCommand("access list").requireSuccess()).contains("deny alice");
      cluster.runCommand("user set bob", PASSWORD).requireFailure(1, "STORAGE_QUOTA_EXCEEDED");
      cluster.runCommand("access remove deny alice describe cluster").requireSuccess();
    }
  }
}
