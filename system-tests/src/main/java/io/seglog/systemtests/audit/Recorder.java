package io.seglog.systemtests.audit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.seglog.cli.launcher.Polling;
import io.seglog.client.common.TopicRange;
import io.seglog.systemtests.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects the events of all clients, and tracks their progress on each range. Thread-safe. */
final class Recorder {
  private static final Logger LOG = LoggerFactory.getLogger(Recorder.class);
  private static final Duration WARNING_DELAY = Duration.ofSeconds(20);

  private record Activity(String client, TopicRange range) {}

  private final WriterMonitor writers = new WriterMonitor();
  private final AtomicLong lastTick = new AtomicLong();
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();
  private final Map<Activity, Long> progressTicks = new ConcurrentHashMap<>();

  WriterMonitor getWriters() {
    return writers;
  }

  long drawTick() {
    return lastTick.incrementAndGet();
  }

  void addEvent(Event event) {
    events.add(event);
  }

  void addFailure(String client, Throwable failure) {
    LOG.error("Unexpected failure of {}", client, failure);
    addEvent(new Event.UnexpectedFailure(client, failure.toString()));
  }

  List<Event> listEvents() {
    return List.copyOf(events);
  }

  /** Notes that an operation that began at {@code startTick} has succeeded. */
  void markProgress(String client, TopicRange range, long startTick) {
    progressTicks.put(new Activity(client, range), startTick);
  }

  /** Waits until each client has completed a new operation on each selected range. */
  void awaitProgress(Predicate<TopicRange> rangeFilter) {
    long startTick = drawTick();
    BooleanSupplier progressed = () -> listStalls(rangeFilter, startTick).isEmpty();
    if (Polling.waitUntil(WARNING_DELAY, progressed)) {
      return;
    }
    LOG.warn("No progress yet: {}", listStalls(rangeFilter, startTick));
    if (!Polling.waitUntil(TestCluster.TIMEOUT.minus(WARNING_DELAY), progressed)) {
      addFailure(
          "any",
          new AssertionError(
              "no progress within "
                  + TestCluster.TIMEOUT
                  + ": "
                  + listStalls(rangeFilter, startTick)));
    }
  }

  private Map<String, List<TopicRange>> listStalls(
      Predicate<TopicRange> rangeFilter, long startTick) {
    return progressTicks.entrySet().stream()
        .filter(entry -> entry.getValue() < startTick && rangeFilter.test(entry.getKey().range()))
        .map(Map.Entry::getKey)
        .collect(groupingBy(Activity::client, mapping(Activity::range, toList())));
  }
}
