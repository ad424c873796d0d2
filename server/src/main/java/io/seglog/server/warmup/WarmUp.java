package io.seglog.server.warmup;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.Consumer;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.system.Directories;
import io.seglog.server.BrokerSettings;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs appends, reads and a failover on an {@link EmbeddedCluster}. A JVM otherwise loads,
 * interprets and compiles the recovery code during its first real failover, while clients wait.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final String DIRECTORY_NAME = "warm-up";
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(10);
  private static final int TOPIC_COUNT = 30;

  /** The stopped broker leads 600 ranges, and the JVM compiles a method after about 250 calls. */
  private static final int RANGES_PER_TOPIC = 60;

  private static final int VALUE_BYTES = 200;

  private WarmUp() {}

  /** Runs before the broker starts, because it suppresses logging. Returns whether it completed. */
  public static boolean runWarmUp(Path dataDirectory) throws IOException {
    Path directory = dataDirectory.resolve(DIRECTORY_NAME);
    Directories.deleteRecursively(directory);
    long startNanos = System.nanoTime();
    try {
      runWithoutLogging(directory);
      LOG.info("warm-up took {} ms", Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
      return true;
    } catch (IOException | RuntimeException e) {
      LOG.warn("starting after an incomplete warm-up: {}", e.toString());
      return false;
    } finally {
      Directories.deleteRecursively(directory);
    }
  }

  /** The messages of the embedded brokers would look like failures of the real cluster. */
  private static void runWithoutLogging(Path directory) throws IOException {
    PrintStream log = System.err;
    System.setErr(new PrintStream(OutputStream.nullOutputStream()));
    try (var cluster = new EmbeddedCluster(directory, OPERATION_TIMEOUT, WarmUp::overrideSettings);
        SeglogClient client = cluster.createClient()) {
      Consumer consumer = createAndAssignTopics(client);
      Producer producer =
          client.createProducer(ProducerConfig.DEFAULT.withDeliveryTimeout(OPERATION_TIMEOUT));
      appendToEachRange(producer).join();
      CompletableFuture<Void> interruptedAppends = appendToEachRange(producer);
      cluster.stopBroker(2);
      interruptedAppends.join();
      appendToEachRange(producer).join();
      consumer.poll(Duration.ZERO);
    } finally {
      System.setErr(log);
    }
  }

  /** The first Raft snapshot loads subclasses that invalidate all compiled protobuf code. */
  private static Settings overrideSettings(Settings settings) {
    return settings
        .withValue(BrokerSettings.DATA_LOOP_COUNT, 1)
        .withValue(HostingSettings.MIN_COMPACTION_BYTES, "32KiB");
  }

  private static Consumer createAndAssignTopics(SeglogClient client) {
    Consumer consumer = client.createConsumer();
    for (int topicIndex = 0; topicIndex < TOPIC_COUNT; topicIndex++) {
      String topicName = getTopicName(topicIndex);
      client.getAdmin().createTopic(topicName, RANGES_PER_TOPIC, Map.of()).join();
      for (int rangeIndex = 0; rangeIndex < RANGES_PER_TOPIC; rangeIndex++) {
        consumer.assign(new TopicRange(topicName, rangeIndex), StartPosition.ofOffset(0));
      }
    }
    return consumer;
  }

  private static CompletableFuture<Void> appendToEachRange(Producer producer) {
    var appends = new ArrayList<CompletableFuture<?>>();
    for (int topicIndex = 0; topicIndex < TOPIC_COUNT; topicIndex++) {
      ProducerRecord record = ProducerRecord.of(getTopicName(topicIndex), new byte[VALUE_BYTES]);
      for (int rangeIndex = 0; rangeIndex < RANGES_PER_TOPIC; rangeIndex++) {
        appends.add(producer.send(record.withRangeIndex(rangeIndex)));
      }
    }
    return CompletableFuture.allOf(appends.toArray(CompletableFuture<?>[]::new));
  }

  private static String getTopicName(int topicIndex) {
    return "warm-up-" + topicIndex;
  }
}
