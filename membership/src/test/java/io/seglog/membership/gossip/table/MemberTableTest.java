package io.seglog.membership.gossip.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.MemberRecord;
import io.seglog.runtime.simulated.Simulator;
import org.junit.jupiter.api.Test;

class MemberTableTest {
  /** Discovery and probes read the entry of each unreachable id. */
  @Test
  void dropsUnreachableIdOfRemovedProvisionalMember() {
    var table = new MemberTable(0, new Simulator(1).createEnvironment("host").clock());
    BrokerIdentity.Builder identity = BrokerIdentity.newBuilder().setBrokerId(1);
    table.putRecord(
        MemberRecord.newBuilder()
            .setIdentity(identity.setStorageId(2))
            .setLiveness(Liveness.ALIVE)
            .setProvisional(true)
            .build());

    table.addLostStorage(
        MemberTable.createLostStorage(identity.setStorageId(1).build(), /* removed= */ true));

    assertThat(table.findEntry(1)).isNull();
    assertThat(table.getUnreachableIds().getSize()).isZero();
  }
}
