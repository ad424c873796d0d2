package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.SegmentInfo;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the operator commands on a cluster that holds sealed and active segments. */
class OperatorCommandsTest {
  private static final String LINES =
      IntStream.range(0, 3000)
          .mapToObj(index -> index + "x".repeat(200) + "\n")
          .collect(Collectors.joining());

  @RegisterExtension final ClusterExtension cluster = ClusterExtension.createSecured(4);
  private int produceCount;

  @BeforeEach
  void createTopic() {
    cluster
        .runCommand("topic create events --ranges 1 --config segment.bytes=65536")
        .requireSuccess();
    produceLines();
  }

  @Test
  void drainsAndDecommissionsTheLeader() {
    int leaderId = findLeaderId();
    cluster.runCommand("broker drain " + leaderId).requireSuccess();
    produceLines();
    assertThat(listSegments().getLast().getReplicasList())
        .extracting(BrokerIdentity::getBrokerId)
        .doesNotContain(leaderId);
    cluster.runCommand("broker activate " + leaderId).requireSuccess();

    cluster.runCommand("broker decommission " + leaderId).requireSuccess();
    // The removed broker may already have exited, which killBrokers would report as a crash.
    cluster.stopBrokers(List.of(leaderId));
    cluster.runCommand("broker decommission " + leaderId).requireSuccess();

    assertThat(listSegments())
        .flatExtracting(SegmentInfo::getReplicasList)
        .extracting(BrokerIdentity::getBrokerId)
        .doesNotContain(leaderId);
    requireHealthyClusterWithAllRecords();
    cluster
        .runCommand("broker decommission " + findLeaderId())
        .requireFailure(1, "only 2 other brokers");
    cluster.runCommand("broker drain 99").requireFailure(1, "broker 99 is not a member");
  }

  @Test
  void restartsClusterWithoutItsDecommissionedBroker() {
    cluster.runCommand("broker decommission 1").requireSuccess();
    cluster.stopBrokers(cluster.getBrokerIds());
    cluster.startCluster();
    cluster.stopBrokers(List.of(1));
    requireHealthyClusterWithAllRecords();
  }

  @Test
  void restoresThreeCopiesAfterBrokerIsDeclaredLost() {
    requireHealthyClusterWithAllRecords();
    int leaderId = findLeaderId();
    cluster
        .runCommand("broker declare-lost --timeout 2s " + leaderId)
        .requireFailure(75, "is running");
    cluster.killBrokers(List.of(leaderId));
    produceLines();
    TestCluster.waitUntil(
        "the status names the broker and its segments",
        () -> {
          String status = cluster.runCommand("cluster status").output();
          return status.contains("unreachable brokers: " + leaderId)
              && status.contains("fewer than three live copies");
        });
    cluster.runCommand("broker status " + findLeaderId()).requireFailure(75, "not safe to stop");

    cluster.runCommand("broker declare-lost " + leaderId).requireSuccess();

    requireHealthyClusterWithAllRecords();
  }

  private void requireHealthyClusterWithAllRecords() {
    cluster.waitUntilHealthy();
    TestCluster.waitUntil(
        "every segment has three copies", () -> cluster.findMissingCopies().isEmpty());
    assertThat(listSegments())
        .filteredOn(SegmentInfo::hasEndOffset)
        .extracting(SegmentInfo::getCompleteReplicaMask)
        .containsOnly(0b111);
    assertThat(cluster.runCommand("cluster status").requireSuccess())
        .contains("is healthy", "Any one broker is safe to stop");
    assertThat(cluster.runCommand("consume events --from-beginning --until-end").requireSuccess())
        .isEqualTo(LINES.repeat(produceCount));
  }

  private void produceLines() {
    cluster.runCommand("produce events", LINES).requireSuccess();
    produceCount++;
  }

  private int findLeaderId() {
    return cluster.getAdmin().lookupTopic("events").join().getRoutes(0).getLeaderId();
  }

  private List<SegmentInfo> listSegments() {
    return cluster.getAdmin().describeTopic("events").join().ranges().getFirst().segments();
  }
}
