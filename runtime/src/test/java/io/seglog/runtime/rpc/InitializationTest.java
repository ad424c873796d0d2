package io.seglog.runtime.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.metrics.Metrics;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InitializationTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "empty directory meets a cluster, 1, 77, true, 77",
    "empty directory meets release 0.1, 1, 0, true, 2",
    "cluster meets an empty directory, 77, 1, true, 77",
    "second initialization, 77, 78, false, 77",
    "new cluster meets release 0.1, 77, 0, false, 77",
    "new cluster meets one in an upgrade, 77, 2, false, 77",
    "upgrading broker meets release 0.1, 2, 0, true, 2",
    "upgrading broker meets a new cluster, 2, 77, false, 2",
    "upgrading broker learns its id, 2, -5, true, -5",
    "upgraded broker meets one that was down, -5, 2, true, -5",
    "upgraded broker meets release 0.1, -5, 0, false, -5",
    "two upgraded clusters, -5, -6, false, -5"
  })
  void admitsOnlyBrokersOfOneInitialization(
      String description, long localId, long peerId, boolean expectedAdmission, long expectedId) {
    var storedId = new AtomicLong(localId);
    var initialization = new Initialization(localId, storedId::set, new Metrics());

    assertThat(initialization.admitBroker(peerId)).as(description).isEqualTo(expectedAdmission);
    assertThat(initialization.getId()).isEqualTo(expectedId).isEqualTo(storedId.get());
  }

  @Test
  void adoptsNoIdFromClientOrWithoutDurableWrite() {
    var initialization =
        new Initialization(
            Initialization.NONE,
            _ -> {
              throw new IOException("injected");
            },
            new Metrics());

    assertThat(initialization.admitClient(77)).isTrue();
    assertThat(initialization.admitBroker(77)).isFalse();
    assertThat(initialization.getId()).isEqualTo(Initialization.NONE);
  }
}
