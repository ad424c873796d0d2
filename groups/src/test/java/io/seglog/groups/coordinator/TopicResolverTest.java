package io.seglog.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.TopicKey;
import io.seglog.runtime.memory.MemoryAccount;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.metrics.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicResolverTest implements TopicResolver.Owner {
  private final LocalShard shard = new LocalShard();
  private final MemoryAccount memory =
      new MemoryTree(new Metrics()).openAccount(MemoryKind.GROUPS, 1 << 20);
  private final TopicResolver resolver =
      new TopicResolver(shard.environment.eventLoop(), shard, LocalShard.TOPIC, memory, this);
  private int sessionCount;

  @ParameterizedTest
  @CsvSource({
    // steps, state, failure count, has a session, opened sessions
    "create, Loading, 0, false, 0",
    "refresh, Absent, 0, false, 0",
    "create refresh, Open, 0, true, 1",
    "create refresh refresh, Open, 0, true, 1",
    "create refresh delete refresh, Absent, 0, false, 1",
    "create refresh delete create refresh, Open, 0, true, 2",
    "create fail refresh, Unavailable, 1, false, 0",
    "create refresh fail refresh retry, Unavailable, 2, true, 1",
    "create refresh fail refresh recover retry, Open, 0, true, 1",
    "create refresh fail refresh delete recover retry, Absent, 0, false, 1",
    "createOversized refresh, Unavailable, 1, false, 0",
    "create refresh close refresh, Closed, 0, false, 1"
  })
  void reachesState(
      String steps, String state, int failureCount, boolean hasSession, int openedCount) {
    runSteps(steps);

    assertThat(resolver.getState().getClass().getSimpleName()).isEqualTo(state);
    assertThat(resolver.getState().getFailureCount()).isEqualTo(failureCount);
    assertThat(resolver.getState().findOpenTopic().isPresent()).isEqualTo(hasSession);
    assertThat(sessionCount).isEqualTo(openedCount);
    assertThat(resolver.getMissingBytes() > 0).isEqualTo(steps.contains("Oversized"));
    assertThat(resolver.getState().isShardUnavailable())
        .isEqualTo(failureCount > 0 && !steps.contains("Oversized"));
    assertThat(memory.getTotalBytes() == 0).isEqualTo(state.equals("Closed"));
  }

  @ParameterizedTest
  @CsvSource({
    // steps, needs a new lookup, completes inline, the state that the waiter sees
    "create, false, false, Open",
    "create refresh delete, false, true, Open",
    "create refresh delete, true, false, Absent",
    "refresh create, false, false, Open",
    "create fail refresh, true, true, Unavailable",
    "create close, true, true, Closed"
  })
  void completesWaiter(String steps, boolean needsNewLookup, boolean isInline, String state) {
    runSteps(steps);
    var states = new ArrayList<String>();

    resolver.awaitState(
        needsNewLookup, () -> states.add(resolver.getState().getClass().getSimpleName()));

    assertThat(states).hasSize(isInline ? 1 : 0);
    shard.completeRequests();
    assertThat(states).containsExactly(state);
  }

  @Override
  public void openSession(TopicKey topicId, Consumer<Result<OffsetSession>> callback) {
    sessionCount++;
    shard.openSession(topicId, callback);
  }

  @Override
  public void confirmSession(Consumer<Result<Empty>> callback) {
    resolver.getState().findOpenTopic().orElseThrow().session().commitOffsets(List.of(), callback);
  }

  @Override
  public void onLookup(TopicState previous) {}

  private void runSteps(String steps) {
    for (String step : steps.split(" ", -1)) {
      switch (step) {
        case "create" -> shard.createTopic(2);
        case "createOversized" -> shard.createTopic(10_000);
        case "delete" -> shard.deleteTopic();
        case "fail" -> shard.isAvailable = false;
        case "recover" -> shard.isAvailable = true;
        case "refresh" -> resolver.refreshTopic();
        case "retry" -> shard.simulator.runFor(Duration.ofMillis(500));
        case "close" -> resolver.close();
        default -> throw new IllegalArgumentException("step=" + step + " is unknown");
      }
      shard.completeRequests();
    }
  }
}
