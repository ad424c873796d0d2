package io.seglog.kafka.gateway;

import io.seglog.membership.Member;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Liveness;
import java.util.List;

/** Creates members for tests. */
final class TestMembers {
  private TestMembers() {}

  /** {@code condition} is a liveness, a state, CUT_LINK or UNCONNECTABLE. */
  static Member createMember(int brokerId, String condition) {
    return new Member(
        BrokerIdentity.newBuilder().setBrokerId(brokerId).build(),
        BrokerInfo.newBuilder().setBrokerId(brokerId).build(),
        List.of("SUSPECT", "DEAD").contains(condition)
            ? Liveness.valueOf(condition)
            : Liveness.ALIVE,
        0,
        condition.endsWith("ING") ? BrokerState.valueOf(condition) : BrokerState.ACTIVE,
        BrokerLoad.newBuilder()
            .setHasCutLink(condition.equals("CUT_LINK"))
            .setUnconnectable(condition.equals("UNCONNECTABLE"))
            .build());
  }
}
