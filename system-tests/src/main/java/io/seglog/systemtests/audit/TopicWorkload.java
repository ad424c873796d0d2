package io.seglog.systemtests.audit;

import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.systemtests.audit.Event.Outcome;
import io.seglog.systemtests.audit.Event.TopicResult;
import io.seglog.systemtests.driver.Driver;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/** Clients that race to create, delete, look up, list and append to a few topic names. */
final class TopicWorkload {
  private static final int NAME_COUNT = 8;

  private enum Action {
    CREATE,
    DELETE,
    LOOKUP,
    LIST
  }

  private record Answer(TopicResult result, String topicId) {
    Answer(TopicResult result) {
      this(result, "");
    }
  }

  private final Recorder recorder;

  TopicWorkload(Recorder recorder) {
    this.recorder = recorder;
  }

  void startAdmins(ClientThreads threads, Driver driver) {
    for (Action action : Action.values()) {
      threads.startClient(
          driver.getName() + "-" + action,
          client ->
              threads.repeatStep(() -> {
                String topic = drawTopic();
                long startTick = recorder.drawTick();
                addAnswer(client, topic, startTick, runAction(driver, action, topic));
              }));
    }
  }

  /**
   * An acknowledgement names a topic id, so it counts as a lookup: that topic must have existed.
   */
  void startWriter(ClientThreads threads, Producer producer) {
    threads.startClient(
        "native-APPEND",
        client ->
            threads.repeatStep(() -> {
              String topic = drawTopic();
              long startTick = recorder.drawTick();
              var completion = new Semaphore(0);
              producer.send(
                  ProducerRecord.of(topic, Payloads.encodeId(startTick)),
                  new SendCallback() {
                    @Override
                    public void onAcknowledged(RangeId rangeId, long offset) {
                      addAnswer(
                          client,
                          topic,
                          startTick,
                          new Answer(TopicResult.PRESENT, rangeId.getTopicId().toString()));
                      completion.release();
                    }

                    @Override
                    public void onFailed(Failure failure) {
                      completion.release();
                    }
                  });
              completion.acquireUninterruptibly();
            }));
  }

  private void addAnswer(String client, String topic, long startTick, Answer answer) {
    recorder.addEvent(
        new Event.TopicOperation(
            client, topic, startTick, recorder.drawTick(), answer.result(), answer.topicId()));
  }

  private static String drawTopic() {
    return "churn-" + ThreadLocalRandom.current().nextInt(NAME_COUNT);
  }

  private static Answer runAction(Driver driver, Action action, String topic) {
    try {
      return switch (action) {
        case CREATE -> new Answer(TopicResult.CREATED, driver.createTopic(topic));
        case DELETE -> {
          driver.deleteTopic(topic);
          yield new Answer(TopicResult.DELETED);
        }
        case LOOKUP -> new Answer(TopicResult.PRESENT, driver.lookupTopicId(topic));
        case LIST ->
            driver
                .findListedTopicId(topic)
                .map(topicId -> new Answer(TopicResult.PRESENT, topicId))
                .orElse(new Answer(TopicResult.ABSENT));
      };
    } catch (RuntimeException e) {
      return interpretFailure(action, e);
    }
  }

  /** Rethrows {@code exception} if it neither reports the topic's state nor permits an effect. */
  private static Answer interpretFailure(Action action, RuntimeException exception) {
    Throwable failure = ClientThreads.unwrapFailure(exception);
    return switch (FailureType.classifyFailure(failure)) {
      case TOPIC_EXISTS -> new Answer(TopicResult.PRESENT);
      case UNKNOWN_TOPIC -> new Answer(TopicResult.ABSENT);
      case PERMANENT, QUOTA_EXCEEDED -> throw exception;
      case RETRYABLE -> {
        if (action == Action.LOOKUP
            || action == Action.LIST
            || FailureType.getOutcome(failure) == Outcome.REFUSED) {
          throw exception;
        }
        yield new Answer(
            action == Action.CREATE ? TopicResult.CREATE_UNKNOWN : TopicResult.DELETE_UNKNOWN);
      }
    };
  }
}
