package io.seglog.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.cli.launcher.Ports;
import io.seglog.history.Violation;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A short pass of {@code bin/fault-suite}: one fault of each family, with every kind of client. */
class FaultSuiteTest {
  private static final int BROKER_COUNT = 6;

  @Test
  void findsNoViolation() throws IOException, InterruptedException {
    var suite =
        new FaultSuite(
            new SuiteOptions(1, Duration.ZERO, EnumSet.allOf(SuiteOptions.Protocol.class), 2));

    var faults = new FaultOptions();
    faults.basePort = Ports.findFreeBasePort(BROKER_COUNT + 1);
    faults.splitsPerFault = 1;
    faults.faultTypes =
        List.of(
            ProcessFaultType.PARTITION,
            ProcessFaultType.DATACENTER_LOSS,
            ProcessFaultType.DATACENTER_AND_BROKER_LOSS,
            ProcessFaultType.KILL_ALL,
            ProcessFaultType.DISK_WIPE,
            ProcessFaultType.DISK_ROLLBACK,
            ProcessFaultType.BIT_FLIPS,
            ProcessFaultType.REPLACEMENT);

    List<Violation> violations = suite.runOnLocalCluster(BROKER_COUNT, faults);

    assertThat(violations).isEmpty();
    assertThat(suite.getEventCounts()).containsEntry("shard_splits", 8L);
    assertThat(suite.getEventCounts())
        .containsKeys(
            "native_append_answers",
            "kafka_append_answers",
            "kafka_reads",
            "transaction_commits",
            "transaction_reads");
  }
}
