package io.seglog.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.peer.PeerRequests.FenceReply;
import org.junit.jupiter.api.Test;

class FenceQuorumTest {
  @Test
  void ignoresEndOffsetOfAnotherBroker() {
    var segment = SegmentInfo.newBuilder();
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      segment.addReplicas(BrokerIdentity.newBuilder().setBrokerId(brokerId));
    }
    var quorum = new FenceQuorum(segment.build());

    quorum.recordReply(1, new FenceReply(segment.getReplicas(2), 100, /* damaged= */ false));

    assertThat(quorum.listNonEmptyIndexes()).isEmpty();
  }
}
