package io.seglog.systemtests.fault;

import static io.seglog.systemtests.driver.KafkaDriver.awaitResult;
import static java.util.Objects.requireNonNull;

import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.history.TopicHistory;
import io.seglog.history.TopicOperation;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Creates, looks up and deletes one topic name through Kafka's admin client. */
record KafkaTopicChurn(Recording recording, Admin admin, String topicName) {
  /** Looks the topic up, and then deletes it if it exists, or creates it if it does not. */
  void toggleTopic() {
    TopicHistory history = recording.getHistory().getTopic(topicName);
    TopicOperation lookup = history.beginLookup();
    Uuid topicId;
    try {
      topicId =
          requireNonNull(
                  awaitResult(admin.describeTopics(List.of(topicName)).allTopicNames())
                      .get(topicName))
              .topicId();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UnknownTopicOrPartitionException) {
        lookup.recordFailure(Failures.create(ErrorCode.UNKNOWN_TOPIC, e.toString()));
        recordChange(
            history.beginCreate(),
            admin.createTopics(List.of(new NewTopic(topicName, 1, (short) 3))).topicId(topicName));
      }
      return;
    }
    lookup.recordSuccess(TopicUuids.toTopicId(topicId));
    recordChange(
        history.beginDelete(TopicUuids.toTopicId(topicId)),
        admin
            .deleteTopics(TopicCollection.ofTopicIds(List.of(topicId)))
            .all()
            .thenApply(_ -> topicId));
  }

  /**
   * Every failure leaves the outcome unknown: the client's retry may meet its own first attempt.
   */
  private void recordChange(TopicOperation operation, KafkaFuture<Uuid> result) {
    try {
      operation.recordSuccess(TopicUuids.toTopicId(awaitResult(result)));
      recording.countEvent("kafka_topic_change_answers");
    } catch (CompletionException e) {
      recording.countEvent("kafka_topic_change_failures");
    }
  }
}
