package io.seglog.systemtests.moves;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.systemtests.TestCluster;
import io.seglog.systemtests.driver.Driver;
import io.seglog.systemtests.driver.Driver.GroupProtocol;
import io.seglog.systemtests.driver.KafkaDriver;
import io.seglog.systemtests.driver.NativeDriver;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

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
          case NATIVE ->
              () ->
                  runMember(
                      new NativeDriver(cluster.createClientConfig()),
                      GroupProtocol.CONSUMER,
                      group,
                      deliveries);
          case JAVA_CLASSIC, JAVA_STATIC, JAVA_CONSUMER ->
              () ->
                  runMember(
                      new KafkaDriver(
                          cluster.readState().kafkaBootstrap(),
                          _ ->
                              library == Library.JAVA_STATIC
                                  ? Map.of("group.instance.id", instanceId)
                                  : Map.of()),
                      library == Library.JAVA_CONSUMER
                          ? GroupProtocol.CONSUMER
                          : GroupProtocol.CLASSIC,
                      group,
                      deliveries);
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

  private void runMember(
      Driver driver, GroupProtocol protocol, String group, Deliveries deliveries) {
    var config = GroupConsumerConfig.of(group, List.of(topic));
    try (driver;
        Driver.Member member = driver.joinGroup(config, protocol, deliveries::addRebalance)) {
      while (!isClosed) {
        member
            .pollRecords(POLL_TIMEOUT)
            .forEach(record -> deliveries.addRecord(record.range().index(), record.offset()));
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
