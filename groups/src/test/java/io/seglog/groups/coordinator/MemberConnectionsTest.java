package io.seglog.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.simulated.Simulator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemberConnectionsTest {

  private final MemberConnections connections =
      new MemberConnections(new Simulator(1).createEnvironment("coordinator"), 1 << 20);

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the same connection, billing, member, 100, true",
    "a newer connection, billing, member, 101, true",
    "an older connection, billing, member, 99, false",
    "an older connection of a new member with the instance id, billing, other instance, 99, false",
    "an older connection of another member, billing, other, 99, true",
    "an older connection in another group, orders, member, 99, true"
  })
  void refusesOnlyOlderConnectionOfSameId(
      String description, String group, String ids, long startNanos, boolean isAdmitted) {
    assertThat(connections.admitConnection("billing", List.of("member", "instance"), 100)).isTrue();

    assertThat(connections.admitConnection(group, List.of(ids.split(" ")), startNanos))
        .isEqualTo(isAdmitted);
  }

  @Test
  void recordsNoIdOfRefusedConnection() {
    assertThat(connections.admitConnection("billing", List.of("instance"), 100)).isTrue();
    assertThat(connections.admitConnection("billing", List.of("member", "instance"), 90)).isFalse();

    assertThat(connections.admitConnection("billing", List.of("member"), 80)).isTrue();
    assertThat(connections.admitConnection("billing", List.of("instance"), 95)).isFalse();
  }
}
