package io.seglog.server.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Member;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.StorageLossAssessment;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A broker with an empty data directory asks for an assessment during a rolling upgrade. */
class AssessorSelectionTest {
  private static final Member EARLIER = createMember(0, 2, Liveness.ALIVE);
  private static final Member CURRENT =
      createMember(1, Member.PEER_PROTOCOL_VERSION, Liveness.ALIVE);
  private static final Member DEAD = createMember(2, Member.PEER_PROTOCOL_VERSION, Liveness.DEAD);

  @Test
  void asksEarlierReleaseOnlyIfEveryUpgradedBrokerIsDead() {
    assertThat(DiskReplacement.listAssessors(List.of(EARLIER, DEAD))).contains(EARLIER);
    assertThat(DiskReplacement.listAssessors(List.of(EARLIER, CURRENT, DEAD)))
        .containsExactly(CURRENT);
  }

  @Test
  void ignoresEarlierReleaseThatSeesUpgradedBrokerAlive() {
    var allAlive = StorageLossAssessment.getDefaultInstance();
    var othersDown = StorageLossAssessment.newBuilder().setOtherBrokersDown(true).build();

    assertThat(DiskReplacement.isConclusive(allAlive, EARLIER, List.of(EARLIER, DEAD))).isFalse();
    assertThat(DiskReplacement.isConclusive(othersDown, EARLIER, List.of(EARLIER, DEAD))).isTrue();
    assertThat(DiskReplacement.isConclusive(allAlive, EARLIER, List.of(EARLIER))).isTrue();
    assertThat(DiskReplacement.isConclusive(allAlive, CURRENT, List.of(EARLIER, CURRENT))).isTrue();
  }

  private static Member createMember(int brokerId, int protocolVersion, Liveness liveness) {
    return new Member(
        BrokerIdentity.newBuilder().setBrokerId(brokerId).build(),
        BrokerInfo.newBuilder().setPeerProtocolVersion(protocolVersion).build(),
        liveness,
        0,
        BrokerState.ACTIVE,
        BrokerLoad.getDefaultInstance());
  }
}
