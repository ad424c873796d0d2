package io.seglog.systemtests.moves;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.systemtests.ClusterExtension;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The short form of {@code dev/check-group-moves}, with the libraries that all tests have. */
class GroupMoveTest {
  @RegisterExtension final ClusterExtension cluster = new ClusterExtension(3);

  @Test
  void keepsGroupsThroughRollingRestart() throws IOException {
    try (var workload = new GroupWorkload(cluster)) {
      for (Library library : EnumSet.range(Library.NATIVE, Library.LIBRDKAFKA_CLASSIC)) {
        workload.startGroups(library, 1);
      }
      workload.measureChange(() -> {}, Duration.ZERO);

      assertThat(
              workload.measureChange(
                  () -> GroupMoveCommand.restartBrokers(cluster), Duration.ofSeconds(3)))
          .allSatisfy((_, figures) ->
              assertThat(figures)
                  .isEqualTo(new Deliveries.Figures(0, 0, 0, figures.maxPauseMillis())));
    }
  }
}
