package io.seglog.metadata.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicKey;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LookupCoalescerTest {
  private static final TopicKey TOPIC_ID = new TopicId(1, 2).toKey();
  private static final OperationResult TOPIC =
      OperationResult.newBuilder()
          .setTopic(TopicInfo.newBuilder().setName("t").setTopicId(TOPIC_ID).setVersion(7))
          .build();

  private record Request(LookupTopic lookup, Consumer<Result<OperationResult>> callback) {}

  private final Simulator simulator = new Simulator(1);
  private final List<Request> requests = new ArrayList<>();
  private final List<Result<OperationResult>> results = new ArrayList<>();
  private final LookupCoalescer coalescer =
      new LookupCoalescer(
          simulator.createEnvironment("host"),
          (operation, _, callback) ->
              requests.add(new Request(operation.getLookupTopic(), callback)),
          nameHash -> nameHash == TopicNames.hashName("other-shard") ? 1 : 0,
          _ -> false,
          1 << 20,
          50 << 10);

  /**
   * Guards against this: a lookup joins a read that started before it, and misses an acknowledged
   * create.
   */
  @Test
  void lookupNeverJoinsRequestThatStartedBeforeIt() {
    startLookup(LookupTopic.newBuilder());
    startLookup(LookupTopic.newBuilder().addUnreachableBrokerIds(4));
    startLookup(LookupTopic.newBuilder().addUnreachableBrokerIds(5));

    requests.getLast().callback().accept(Result.ofFailure(ErrorCode.UNKNOWN_TOPIC, "absent"));
    requests.getLast().callback().accept(Result.ofValue(TOPIC));

    assertThat(results).extracting(Result::isSuccess).containsExactly(false, true, true);
    assertThat(requests).hasSize(2);
    assertThat(requests.getLast().lookup().getUnreachableBrokerIdsList()).containsExactly(4, 5);
  }

  @Test
  void revalidatesCachedTopicAndOmitsItOnlyForCallerThatKnowsIt() {
    startLookup(LookupTopic.newBuilder());
    startLookup(LookupTopic.newBuilder().setTopicId(TOPIC_ID).setKnownVersion(7));
    startLookup(LookupTopic.newBuilder().setTopicId(new TopicId(1, 3).toKey()).setKnownVersion(7));

    requests.getLast().callback().accept(Result.ofValue(TOPIC));
    assertThat(requests.getLast().lookup().getKnownVersion()).isEqualTo(7);
    requests.getLast().callback().accept(Result.ofValue(OperationResult.getDefaultInstance()));

    assertThat(results)
        .extracting(Result::getValue)
        .containsExactly(TOPIC, OperationResult.getDefaultInstance(), TOPIC);
  }

  /** Without a limit over all topics, a stampede on one bootstrap broker exhausted its heap. */
  @Test
  void refusesLookupsAboveMemoryLimitUntilOthersEnd() {
    for (int index = 0; index < 150; index++) {
      coalescer.lookUpTopic(
          LookupTopic.newBuilder().setName("topic-" + index).build(),
          /* waitsForBacklog= */ false,
          Long.MAX_VALUE / 4,
          results::add);
    }
    simulator.runFor(Duration.ofMillis(1));
    assertThat(results).hasSize(50).allMatch(result -> result.hasErrorCode(ErrorCode.OVERLOADED));

    requests.getFirst().callback().accept(Result.ofValue(TOPIC));
    startLookup(LookupTopic.newBuilder());

    assertThat(requests).hasSize(101);

    // G4: the limit is reached again, but not by this topic's shard.
    startLookup(LookupTopic.newBuilder());
    coalescer.lookUpTopic(
        LookupTopic.newBuilder().setName("other-shard").build(),
        /* waitsForBacklog= */ false,
        Long.MAX_VALUE / 4,
        results::add);
    simulator.runFor(Duration.ofMillis(1));

    assertThat(requests.getLast().lookup().getName()).isEqualTo("other-shard");
  }

  @Test
  void answersTimedOutLookupOnlyOnce() {
    startLookup(LookupTopic.newBuilder());
    startLookup(LookupTopic.newBuilder());
    simulator.runFor(Duration.ofSeconds(2));

    requests.getLast().callback().accept(Result.ofValue(TOPIC));

    assertThat(results)
        .hasSize(2)
        .allMatch(result -> result.hasErrorCode(ErrorCode.SHARD_UNAVAILABLE));
    assertThat(requests).hasSize(1);
  }

  private void startLookup(LookupTopic.Builder lookup) {
    coalescer.lookUpTopic(
        lookup.setName("t").build(),
        /* waitsForBacklog= */ false,
        TimeUnit.SECONDS.toNanos(1),
        results::add);
    simulator.runFor(Duration.ofMillis(1));
  }
}
