package io.seglog.systemtests.groups;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.SeglogException;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.group.GroupConsumer;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.systemtests.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NativeGroupFailureTest {
  private static final String TOPIC = "orders";

  @AutoClose private final TestCluster cluster = new TestCluster(3, Map.of());

  @BeforeEach
  void startCluster() {
    cluster.startCluster();
    cluster.getAdmin().createTopic(TOPIC, 1, Map.of()).join();
    cluster.runCommand("produce " + TOPIC, "a\n").requireSuccess();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversRecordsAgainAfterFailedCommit(boolean autoCommit) {
    try (var client =
            SeglogClient.connect(cluster.createClientConfig().withTimeout(Duration.ofSeconds(3)));
        GroupConsumer consumer =
            client.createGroupConsumer(createConfig().withAutoCommit(autoCommit))) {
      assertThat(pollUntil(consumer, "a")).containsExactly("a");
      cluster.killBrokers(cluster.getBrokerIds());
      assertThatThrownBy(consumer::commit)
          .isInstanceOfSatisfying(SeglogException.class, e -> assertThat(e.isRetryable()).isTrue());
      cluster.restartBrokers(cluster.getBrokerIds());
      cluster.runCommand("produce --timeout 60s " + TOPIC, "b\n").requireSuccess();

      assertThat(pollUntil(consumer, "b")).containsExactly("a", "b");
    }
  }

  /** A poll holds the consumer's monitor while it waits for the event loop. */
  @Test
  void blocksNoOtherThreadThatAsksForAssignment() throws Exception {
    try (GroupConsumer consumer = cluster.getClient().createGroupConsumer(createConfig())) {
      var _ = pollUntil(consumer, "a");
      synchronized (consumer) {
        assertThat(
                CompletableFuture.supplyAsync(consumer::getAssignment, Thread::startVirtualThread)
                    .get(TestCluster.TIMEOUT.toSeconds() / 4, TimeUnit.SECONDS))
            .hasSize(1);
      }
    }
  }

  private static GroupConsumerConfig createConfig() {
    return GroupConsumerConfig.of("billing", List.of(TOPIC))
        .withInitialPosition(StartPosition.EARLIEST);
  }

  private static List<String> pollUntil(GroupConsumer consumer, String lastValue) {
    var values = new ArrayList<String>();
    TestCluster.waitUntil(
        "the consumer has read " + lastValue,
        () -> {
          consumer
              .poll(Duration.ofMillis(100))
              .forEach(record -> values.add(new String(record.value(), UTF_8)));
          return values.contains(lastValue);
        });
    return values;
  }
}
