package io.seglog.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class LinearizabilityCheckerTest {
  private static final TopicId FIRST_ID = new TopicId(1, 1);
  private static final TopicId SECOND_ID = new TopicId(1, 2);
  private static final Failure ABSENT = Failures.create(ErrorCode.UNKNOWN_TOPIC, "");
  private static final Failure PRESENT = Failures.create(ErrorCode.TOPIC_EXISTS, "");
  private static final Failure TIMEOUT = Failures.create(ErrorCode.TIMEOUT, "");

  private final History history = new History();
  private final TopicHistory topic = history.getTopic("topic");
  private TopicId currentId;
  private TopicId lastReturnedId = FIRST_ID;

  @Test
  void detectsStaleLookupAfterDelete() {
    topic.beginCreate().recordSuccess(FIRST_ID);
    TopicOperation concurrentLookup = topic.beginLookup();
    topic.beginDelete(FIRST_ID).recordSuccess(FIRST_ID);
    concurrentLookup.recordSuccess(FIRST_ID);
    assertViolatedBy(() -> topic.beginLookup().recordSuccess(FIRST_ID));
  }

  @Test
  void detectsTwoSuccessfulCreates() {
    TopicOperation concurrentCreate = topic.beginCreate();
    topic.beginCreate().recordSuccess(FIRST_ID);
    assertViolatedBy(() -> concurrentCreate.recordSuccess(SECOND_ID));
  }

  @Test
  void unknownCreateTakesEffectLateButOnlyOnce() {
    topic.beginCreate().recordFailure(TIMEOUT);
    topic.beginLookup().recordFailure(ABSENT);
    topic.beginLookup().recordSuccess(FIRST_ID);
    topic.beginDelete(null).recordSuccess(null);
    assertViolatedBy(() -> topic.beginCreate().recordFailure(PRESENT));
  }

  @Test
  void detectsResurrectedIdDespiteUnknownCreates() {
    topic.beginCreate().recordFailure(TIMEOUT);
    topic.beginCreate().recordFailure(TIMEOUT);
    topic.beginLookup().recordSuccess(FIRST_ID);
    topic.beginDelete(FIRST_ID).recordFailure(TIMEOUT);
    topic.beginLookup().recordFailure(ABSENT);
    assertViolatedBy(() -> topic.beginLookup().recordSuccess(FIRST_ID));
  }

  @Test
  void detectsEffectOfARefusedCreate() {
    topic.beginCreate().recordFailure(Failures.create(ErrorCode.SHARD_UNAVAILABLE, ""));
    assertViolatedBy(() -> topic.beginLookup().recordSuccess(FIRST_ID));
  }

  @Test
  void detectsUnknownTopicWithoutADelete() {
    topic.beginCreate().recordSuccess(FIRST_ID);
    assertViolatedBy(topic::recordUnknownTopic);
  }

  @Test
  void acceptsRandomHistoryOfAnAtomicRegister() {
    var simulator = new Simulator(1);
    RandomGenerator random = simulator.getRandom();
    for (int i = 0; i < 3000; i++) {
      TopicOperation operation =
          switch (random.nextInt(4)) {
            case 0 -> topic.beginCreate();
            case 1 -> topic.beginDelete(lastReturnedId);
            default -> topic.beginLookup();
          };
      simulator.schedule(
          Duration.ofMillis(random.nextInt(8)),
          () -> {
            Runnable reply = executeOperation(operation, random);
            if (random.nextInt(20) > 0) {
              simulator.schedule(Duration.ofMillis(random.nextInt(8)), reply);
            }
          });
      simulator.runFor(Duration.ofMillis(1));
    }
    assertThat(history.checkHistory()).isEmpty();
  }

  private Runnable executeOperation(TopicOperation operation, RandomGenerator random) {
    boolean create = operation.getType() == TopicOperation.Type.CREATE;
    TopicId requestedId = operation.getTopicId();
    if (create == (currentId != null) || (requestedId != null && !requestedId.equals(currentId))) {
      return () -> operation.recordFailure(create ? PRESENT : ABSENT);
    }
    TopicId resultId = create ? TopicId.generate("topic", random) : currentId;
    currentId = operation.getType() == TopicOperation.Type.DELETE ? null : resultId;
    return () -> {
      lastReturnedId = resultId;
      operation.recordSuccess(resultId);
    };
  }

  private void assertViolatedBy(Runnable lastOperation) {
    assertThat(history.checkHistory()).isEmpty();
    lastOperation.run();
    assertThat(history.checkHistory())
        .extracting(Violation::kind)
        .containsOnly(Violation.Kind.NOT_LINEARIZABLE);
  }
}
