package io.seglog.simulation.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TopicChurnMemoryTest {
  private static final int BATCH_SIZE = 100;
  private static final int BATCH_COUNT = 40;
  private static final long HISTORY_LIMIT_BYTES = 128 << 10;

  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);

  @Test
  void keepsHistoriesWithinTheShareOfTheSmallestVoterAndRefusesNoChange() {
    SimulatedBroker follower =
        fixture.cluster.getBrokers().stream()
            .filter(broker -> broker.getId() != fixture.getShard(0).getLeaderId())
            .findFirst()
            .orElseThrow();
    MemoryTree memory = follower.getMachine().getProcess().getMemory();
    memory.setLimit(MemoryKind.HISTORIES, () -> HISTORY_LIMIT_BYTES);
    fixture.runSeconds(3);

    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      var results = new ArrayList<Result<?>>();
      for (int index = 0; index < BATCH_SIZE; index++) {
        String name = batch + "." + index;
        fixture.admin.createTopic(
            name,
            1,
            Map.of(),
            created -> {
              results.add(created);
              fixture.admin.alterTopic(
                  name,
                  0,
                  Map.of("retention.ms", "86400000"),
                  Set.of(),
                  altered -> {
                    results.add(altered);
                    fixture.admin.deleteTopic(name, results::add);
                  });
            });
      }
      fixture.simulator.runUntil(() -> results.size() == 3 * BATCH_SIZE, Duration.ofMinutes(1));
      assertThat(results).allMatch(Result::isSuccess);
    }

    assertThat(memory.getUsedBytes(MemoryKind.HISTORIES))
        .isBetween(HISTORY_LIMIT_BYTES / 2, HISTORY_LIMIT_BYTES);
  }
}
