package io.seglog.server.warmup;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.Consumer;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.system.Directories;
import io.seglog.server.BrokerSettings;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs appends, reads and a failover on an {@link EmbeddedCluster}. A JVM otherwise loads,
 * interprets and compiles the recovery code during its first real failover, while clients wait.
 */
public final class WarmUp {
  /** Deleted before {@code data.dir} is validated, so no other program may use this name. */
  public static final String DIRECTORY_NAME = "seglog-warm-up.tmp";

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final int TOPIC_COUNT = 30;

  /** The stopped broker leads 600 ranges, and the JVM compiles a method after about 250 calls. */
  private static final int RANGES_PER_TOPIC = 60;

  /** Another process can take a free port before an embedded broker binds it. */
  private static final int MAX_START_ATTEMPT_COUNT = 3;

  private static final int VALUE_BYTES = 200;

  private final long startNanos = System.nanoTime();
  private final boolean isSecured;
  private final Duration timeout;

  /** Unique, because a broker of another cluster may take over the port of the stopped one. */
  private final String clusterId = "warm-up-" + UUID.randomUUID();

  private WarmUp(boolean isSecured, Duration timeout) {
    this.isSecured = isSecured;
    this.timeout = timeout;
  }

  /**
   * Runs before the broker starts, because it suppresses logging. Returns whether it completed,
   * which it does not if it exceeds {@code timeout}. With {@code isSecured}, it runs the TLS and
   * authorization code too, and opens no unauthenticated listener.
   */
  public static boolean runWarmUp(Path dataDirectory, boolean isSecured, Duration timeout) {
    Path directory = dataDirectory.resolve(DIRECTORY_NAME);
    var warmUp = new WarmUp(isSecured, timeout);
    try (Closeable _ = () -> Directories.deleteRecursively(directory)) {
      warmUp.runWithoutLogging(directory);
      LOG.info("warm-up took {} ms", warmUp.getElapsedTime().toMillis());
      return true;
    } catch (IOException | RuntimeException e) {
      LOG.warn("starting after an incomplete warm-up: {}", e.toString());
      return false;
    }
  }

  /** The messages of the embedded brokers would look like failures of the real cluster. */
  private void runWithoutLogging(Path directory) throws IOException {
    PrintStream log = System.err;
    System.setErr(new PrintStream(OutputStream.nullOutputStream()));
    try (var cluster = startCluster(directory);
        SeglogClient client = cluster.createClient()) {
      Consumer consumer = createAndAssignTopics(client);
      appendAcrossFailover(cluster, client);
      consumer.poll(Duration.ZERO);
    } finally {
      System.setErr(log);
    }
  }

  private EmbeddedCluster startCluster(Path directory) throws IOException {
    for (int attempt = 1; ; attempt++) {
      Directories.deleteRecursively(directory);
      try {
        return new EmbeddedCluster(directory, timeout, isSecured, this::overrideSettings);
      } catch (IOException e) {
        if (attempt == MAX_START_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private void appendAcrossFailover(EmbeddedCluster cluster, SeglogClient client) {
    Producer producer = client.createProducer();
    try {
      awaitStep(appendToEachRange(producer));
      CompletableFuture<Void> interruptedAppends = appendToEachRange(producer);
      cluster.stopBroker(2);
      awaitStep(interruptedAppends);
      awaitStep(appendToEachRange(producer));
    } finally {
      producer.abort();
    }
  }

  /** The first Raft snapshot loads subclasses that invalidate all compiled protobuf code. */
  private Settings overrideSettings(Settings settings) {
    return settings
        .withValue(BrokerSettings.CLUSTER_ID, clusterId)
        .withValue(BrokerSettings.DATA_LOOP_COUNT, 1)
        .withValue(HostingSettings.MIN_COMPACTION_BYTES, "32KiB");
  }

  private Duration getElapsedTime() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private void awaitStep(CompletableFuture<?> step) {
    step.orTimeout(timeout.minus(getElapsedTime()).toNanos(), TimeUnit.NANOSECONDS).join();
  }

  private Consumer createAndAssignTopics(SeglogClient client) {
    Consumer consumer = client.createConsumer();
    for (int topicIndex = 0; topicIndex < TOPIC_COUNT; topicIndex++) {
      String topicName = getTopicName(topicIndex);
      awaitStep(client.getAdmin().createTopic(topicName, RANGES_PER_TOPIC, Map.of()));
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
