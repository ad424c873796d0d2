package io.seglog.kafka.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewaySelectorTest {
  private static final int CLIENT_COUNT = 3000;

  @ParameterizedTest
  @CsvSource({
    "ALIVE ALIVE ALIVE, 0 1 2",
    "ALIVE SUSPECT DEAD, 0",
    "STOPPING DRAINING DECOMMISSIONING ALIVE, 3",
    "DRAINING SUSPECT, 1",
    "DRAINING DEAD, 0",
    "UNCONNECTABLE DRAINING, 1",
    "CUT_LINK CUT_LINK ALIVE, 2",
    "CUT_LINK CUT_LINK CUT_LINK ALIVE, 0 1 2 3"
  })
  void selectsAmongFittestBrokers(String conditions, String expectedIds) {
    assertThat(selectGateways(conditions).stream().distinct().map(String::valueOf))
        .containsExactlyInAnyOrder(expectedIds.split(" ", -1));
  }

  @Test
  void movesOnlyFairShareOfClientsToAddedBroker() {
    List<Integer> before = selectGateways("ALIVE ALIVE ALIVE");
    List<Integer> after = selectGateways("ALIVE ALIVE ALIVE ALIVE");

    assertThat(
            IntStream.range(0, CLIENT_COUNT)
                .filter(index -> !before.get(index).equals(after.get(index)))
                .mapToObj(after::get))
        .containsOnly(3)
        .hasSizeBetween(CLIENT_COUNT / 5, CLIENT_COUNT * 3 / 10);
  }

  /** Half of the clients differ only by their host, and the others only by their client id. */
  private static List<Integer> selectGateways(String conditions) {
    var members = new ArrayList<Member>();
    for (String condition : conditions.split(" ", -1)) {
      members.add(TestMembers.createMember(members.size(), condition));
    }
    var candidates = GatewaySelector.Candidates.findFittest(members);
    return IntStream.range(0, CLIENT_COUNT)
        .mapToObj(index ->
            index % 2 == 0
                ? candidates.selectGateway("host-" + index, "kafkajs")
                : candidates.selectGateway("host", "client-" + index))
        .map(Member::getBrokerId)
        .toList();
  }
}
