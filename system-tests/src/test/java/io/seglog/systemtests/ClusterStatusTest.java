package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ClusterStatusTest {
  @RegisterExtension
  final ClusterExtension cluster =
      new ClusterExtension(3, Map.of("storage.reserved.bytes", "1000000GiB"));

  @Test
  void failsWhileEveryShardAnswersButNoBrokerAcceptsSegments() {
    TestCluster.waitUntil(
        "every disk is full",
        () -> cluster.runCommand("cluster status").output().contains("only 0 brokers accept"));
    CommandResult status = cluster.runCommand("cluster status");
    assertThat(status.output()).contains("is partly unavailable", "16 of 16 shards are available");
    status.requireFailure(75, "unavailable");
  }
}
