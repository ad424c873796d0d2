package io.seglog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.AdvanceGroupEpoch;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MembershipFenceTest {
  /** The entry has membership id 1, claim epoch 5 and outage count 2. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "new members,                        9, 0,  , true",
    "restored members of another id,     9, 6, 2, false",
    "a successor,                        1, 6, 2, true",
    "a successor that missed an outage,  1, 6, 1, false",
    "a successor with a new topic,       1, 6,  , true",
    "a repeated request,                 1, 5, 1, true",
    "a predecessor,                      1, 4, 2, false",
    "a predecessor with a new topic,     1, 4,  , false"
  })
  void admitsOnlyLatestMembers(
      String sender,
      long membershipId,
      long claimEpoch,
      @Nullable Long restoredOutageCount,
      boolean isAdmitted) {
    AdvanceGroupEpoch.Builder current = createAdvance(1, 5);
    current.getMembershipBuilder().setOutageCount(2);
    AdvanceGroupEpoch.Builder advance = createAdvance(membershipId, claimEpoch);
    if (restoredOutageCount != null) {
      advance.setRestoredOutageCount(restoredOutageCount);
    }

    assertThat(MembershipFence.admitsAdvance(current.build(), advance.build()))
        .as(sender)
        .isEqualTo(isAdmitted);
  }

  @Test
  void refusesRestoredMembersAfterEntryHasExpired() {
    assertThat(MembershipFence.admitsAdvance(null, createAdvance(1, 5).build())).isTrue();
    assertThat(
            MembershipFence.admitsAdvance(
                null, createAdvance(1, 5).setRestoredOutageCount(0).build()))
        .isFalse();
  }

  private static AdvanceGroupEpoch.Builder createAdvance(long membershipId, long claimEpoch) {
    var advance = AdvanceGroupEpoch.newBuilder();
    advance.getMembershipBuilder().setMembershipId(membershipId).setClaimEpoch(claimEpoch);
    return advance;
  }
}
