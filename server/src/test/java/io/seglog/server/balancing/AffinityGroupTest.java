package io.seglog.server.balancing;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.FragmentReport;
import io.seglog.protocol.message.LeaderCapacity;
import org.junit.jupiter.api.Test;

class AffinityGroupTest {
  @Test
  void isScatteredOnThreeEqualFragmentsOfOneLeadersLoad() {
    assertThat(createGroup(0.36f, 0.33f, 0.31f).isScattered()).isTrue();
  }

  @Test
  void isNotScatteredBySmallThirdFragmentOrByLoadThatNeedsItsLeaders() {
    assertThat(createGroup(0.45f, 0.45f, 0.1f).isScattered()).isFalse();
    assertThat(createGroup(0.7f, 0.7f, 0.7f).isScattered()).isFalse();
  }

  private static AffinityGroup createGroup(float... shares) {
    var group = new AffinityGroup();
    for (int brokerId = 0; brokerId < shares.length; brokerId++) {
      group.putLeader(
          new AffinityGroup.Leader(
              brokerId,
              FragmentReport.newBuilder().setShare(shares[brokerId]).setRangeCount(1).build(),
              LeaderCapacity.getDefaultInstance(),
              /* reportNanos= */ 0));
    }
    return group;
  }
}
