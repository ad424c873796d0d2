package io.seglog.cli.bench;

import io.seglog.cli.bench.BenchEvent.Figure;
import io.seglog.cli.command.Converters;
import io.seglog.cli.launcher.LocalBroker;
import io.seglog.client.common.ClientConfig;
import io.seglog.loadgen.LoadGenerator;
import io.seglog.loadgen.workload.TopicSet;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mutually exclusive options that select a {@link BenchEvent}. */
final class EventOptions {
  @Option(
      names = "--rack-fault",
      paramLabel = "kill|term|stop|pause",
      description =
          "Sends SIGKILL, SIGTERM or SIGSTOP to one rack of the temporary cluster, or pauses it 5"
              + " times for 300 ms.")
  RackFault.@Nullable Signal rackSignal;

  @Option(
      names = "--create-topics",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Creates N more topics at once, and appends one record to each.")
  @Nullable Integer createdTopicCount;

  @Option(
      names = "--catch-up",
      description = "Adds a reader at offset 0. Requires a retention longer than the run.")
  boolean catchingUp;

  /** {@code temporaryBrokers} is empty for an existing cluster, which gets no signals. */
  BenchEvent createEvent(ClientConfig config, TopicSet topics, List<LocalBroker> temporaryBrokers) {
    if (rackSignal != null) {
      LoadOptions.requireUsage(!temporaryBrokers.isEmpty(), "--rack-fault requires --brokers");
      return new RackFault(rackSignal, temporaryBrokers, config, topics);
    }
    if (createdTopicCount != null) {
      int topicCount = createdTopicCount;
      return generator -> measureCreations(generator, topicCount);
    }
    return catchingUp ? generator -> measureCatchUp(generator, topics) : BenchEvent.NONE;
  }

  private static Supplier<List<Figure>> measureCreations(LoadGenerator generator, int topicCount) {
    Duration duration = generator.createExtraTopics(topicCount);
    return () -> List.of(new Figure("Topic creations", duration.toNanos() / 1e6, "ms"));
  }

  private static Supplier<List<Figure>> measureCatchUp(LoadGenerator generator, TopicSet topics) {
    double megabytes =
        (double) generator.getAcknowledgedCount()
            * (double) topics.workload().meanValueSizeBytes()
            / 1e6;
    Duration duration = generator.readBacklog();
    return () ->
        List.of(new Figure("Catch-up read", megabytes * 1e9 / (double) duration.toNanos(), "MB/s"));
  }
}
