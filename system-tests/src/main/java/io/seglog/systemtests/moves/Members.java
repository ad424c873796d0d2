package io.seglog.systemtests.moves;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.TopicRange;
import io.seglog.client.group.GroupConsumer;
import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Runs group members with default settings, as threads or processes. */
final class Members implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final TestCluster cluster;
  private final String topic;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> tasks = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();
  private volatile boolean isClosed;

  Members(TestCluster cluster, String topic) {
    this.cluster = cluster;
    this.topic = topic;
  }

  void startMember(Library library, String group, Deliveries deliveries) throws IOException {
    String instanceId = "instance-" + tasks.size();
    Runnable member =
        switch (library) {
          case NATIVE -> () -> runNativeMember(group, deliveries);
          case JAVA_CLASSIC -> () -> runJavaMember(group, "group.protocol", "classic", deliveries);
          case JAVA_STATIC ->
              () -> runJavaMember(group, "group.instance.id", instanceId, deliveries);
          case JAVA_CONSUMER ->
              () -> runJavaMember(group, "group.protocol", "consumer", deliveries);
          default -> startProcess(library, group, deliveries);
        };
    tasks.add(threads.submit(member));
  }

  void requireRunning() {
    for (Future<?> task : tasks) {
      if (task.isDone()) {
        throw new AssertionError(
            "a member has ended; see the logs in " + cluster.getDirectory(),
            task.state() == Future.State.FAILED ? task.exceptionNow() : null);
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
    processes.forEach(Process::destroyForcibly);
    threads.close();
  }

  private void runNativeMember(String group, Deliveries deliveries) {
    try (SeglogClient client = SeglogClient.connect(cluster.createClientConfig())) {
      GroupConsumer consumer = client.createGroupConsumer(group, topic);
      Set<TopicRange> assignment = Set.of();
      while (!isClosed) {
        consumer
            .poll(POLL_TIMEOUT)
            .forEach(record -> deliveries.addRecord(record.range().index(), record.offset()));
        if (!assignment.equals(consumer.getAssignment())) {
          assignment = consumer.getAssignment();
          deliveries.addRebalance();
        }
      }
    }
  }

  private void runJavaMember(String group, String key, String value, Deliveries deliveries) {
    Map<String, Object> config =
        Map.of(
            key,
            value,
            "bootstrap.servers",
            cluster.readState().kafkaBootstrap(),
            "group.id",
            group,
            "auto.offset.reset",
            "earliest");
    try (var consumer =
        new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.subscribe(
          List.of(topic),
          new ConsumerRebalanceListener() {
            @Override
            public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

            @Override
            public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
              deliveries.addRebalance();
            }
          });
      while (!isClosed) {
        consumer
            .poll(POLL_TIMEOUT)
            .forEach(record -> deliveries.addRecord(record.partition(), record.offset()));
      }
    }
  }

  /** Returns the task that reads the output of the process. */
  private Runnable startProcess(Library library, String group, Deliveries deliveries)
      throws IOException {
    var command = new ArrayList<>(library.getProgram());
    command.addAll(List.of(library.name(), cluster.readState().kafkaBootstrap(), group, topic));
    Process process =
        new ProcessBuilder(command)
            .redirectError(
                ProcessBuilder.Redirect.appendTo(
                    cluster.getDirectory().resolve(group + ".log").toFile()))
            .start();
    processes.add(process);
    return () -> process.inputReader(UTF_8).lines().forEach(line -> parseLine(line, deliveries));
  }

  private static void parseLine(String line, Deliveries deliveries) {
    int separatorIndex = line.indexOf(' ');
    if (separatorIndex < 0) {
      deliveries.addRebalance();
    } else {
      deliveries.addRecord(
          Integer.parseInt(line.substring(0, separatorIndex)),
          Long.parseLong(line.substring(separatorIndex + 1)));
    }
  }
}
