package io.seglog.simulation.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class EarlierReleaseStatusTest {
  @Test
  void reportsBrokerOfEarlierReleaseThatJoinsAfterUpgrade() throws IOException {
    var fixture = new ClusterFixture(3, settings -> settings);

    fixture.addMemberOfFirstRelease(7);

    assertThat(fixture.getHealth().getProblemsList())
        .anyMatch(
            problem -> problem.getDescription().matches("brokers of an earlier release.*: 7"));
  }
}
