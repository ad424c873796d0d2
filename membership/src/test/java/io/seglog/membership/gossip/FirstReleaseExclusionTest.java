package io.seglog.membership.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.gossip.transport.GossipSocket;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.GossipDatagram;
import io.seglog.protocol.message.LostStorage;
import io.seglog.protocol.message.MemberRecord;
import io.seglog.runtime.rpc.Initialization;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A lost broker exits when the answer to its ping reports its exclusion. */
class FirstReleaseExclusionTest {
  private static final long UPGRADE_INITIALIZATION_ID = -5;

  @Test
  void reportsExclusionToBrokerOfFirstRelease() throws IOException {
    assertPingReportsExclusion(Initialization.UNVERSIONED);
  }

  @Test
  void reportsExclusionToUpgradedBroker() throws IOException {
    assertPingReportsExclusion(Initialization.PENDING);
  }

  private static void assertPingReportsExclusion(long senderInitializationId) throws IOException {
    var cluster = new GossipCluster(1, 4);
    cluster.nodes.forEach(GossipNode::startProcess);
    cluster.awaitConvergence();
    GossipNode receiver = cluster.nodes.getFirst();
    GossipNode sender = cluster.nodes.getLast();
    BrokerIdentity identity = sender.getIdentity();
    sender.machine.killProcess();
    Result<Empty> exclusion =
        cluster.simulator.awaitResult(
            callback -> receiver.getService().declareLost(identity, callback));
    assertThat(exclusion.isSuccess()).isTrue();
    // InitializationUpgrade commits such an id once no member of release 0.1 remains.
    receiver.getRpcNode().getInitialization().admitBroker(UPGRADE_INITIALIZATION_ID);
    cluster.runSeconds(5);

    List<LostStorage> reportedStorages = new ArrayList<>();
    var socket =
        new GossipSocket(
            sender.clusterId, sender.machine.startProcess().createEnvironment("control"));
    socket.bindAddress(
        sender.getBindAddress(),
        (_, datagram) -> reportedStorages.addAll(datagram.getState().getLostStoragesList()));
    socket.sendDatagram(
        receiver.getBindAddress(),
        GossipDatagram.newBuilder()
            .setKind(GossipDatagram.Kind.PING)
            .setInitializationId(senderInitializationId)
            .setSender(MemberRecord.newBuilder().setIdentity(identity).setInfo(sender.info))
            .build());
    cluster.runSeconds(5);

    assertThat(reportedStorages)
        .extracting(LostStorage::getStorageId)
        .as("lost storage ids in the answer to initializationId=%d", senderInitializationId)
        .contains(identity.getStorageId());
  }
}
