package io.seglog.loadgen;

import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.workload.TopicSet;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Creates and deletes the topics of a run. A failure is thrown as the cause of a {@link
 * java.util.concurrent.CompletionException}.
 */
public final class TopicSetup {
  private static final int MAX_PENDING_OPERATION_COUNT = 256;

  private TopicSetup() {}

  public static void createTopics(Driver driver, TopicSet topics) {
    int rangeCount = topics.workload().rangesPerTopic();
    applyToTopics(
        topics,
        index ->
            driver.createTopic(
                topics.getTopicName(index), rangeCount, topics.getTopicConfigs(index)));
  }

  public static void deleteTopics(Driver driver, TopicSet topics) {
    applyToTopics(topics, index -> driver.deleteTopic(topics.getTopicName(index)));
  }

  private static void applyToTopics(TopicSet topics, IntFunction<CompletableFuture<?>> operation) {
    var pendingOperations = new ArrayDeque<CompletableFuture<?>>();
    for (int index = 0; index < topics.getTopicCount(); index++) {
      if (pendingOperations.size() == MAX_PENDING_OPERATION_COUNT) {
        pendingOperations.remove().join();
      }
      pendingOperations.add(operation.apply(index));
    }
    pendingOperations.forEach(CompletableFuture::join);
  }
}
