package io.seglog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.seglog.client.admin.AdminCore;
import io.seglog.protocol.message.Operation;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AdminCoreTest {
  @Test
  void takesIssueTimeFromTheClockOfABroker() throws IOException {
    var cluster = new ScriptedCluster(1);
    Duration skew = Duration.ofDays(3);
    cluster.machines.forEach(machine -> machine.shiftWallClock(skew));
    long expectedMillis =
        cluster.client.getEnvironment().clock().getEpochMillis() + skew.toMillis();

    new AdminCore(cluster.client).createTopic("orders", 1, Map.of(), _ -> {});
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(cluster.operations)
        .filteredOn(Operation::hasCreateTopic)
        .isNotEmpty()
        .allSatisfy(operation ->
            assertThat(operation.getCreateTopic().getIssuedAtMillis())
                .isCloseTo(expectedMillis, within(1000L)));
  }
}
