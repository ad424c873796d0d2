package io.seglog.systemtests.audit;

import io.seglog.cli.launcher.Polling;
import io.seglog.client.common.TopicRange;
import io.seglog.systemtests.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects the events of all clients, and tracks their progress on each range. Thread-safe. */
final class Recorder {
  private static final Logger LOG = LoggerFactory.getLogger(Recorder.class);

  private record Activity(String client, TopicRange range) {}

  private final AtomicLong lastTick = new AtomicLong();
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();
  private final Map<Activity, Long> progressTicks = new ConcurrentHashMap<>();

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
    if (!Polling.waitUntil(
        TestCluster.TIMEOUT, () -> listStalls(rangeFilter, startTick).isEmpty())) {
      throw new AssertionError(
          "no progress within " + TestCluster.TIMEOUT + ": " + listStalls(rangeFilter, startTick));
    }
  }

  private List<Activity> listStalls(Predicate<TopicRange> rangeFilter, long startTick) {
    return progressTicks.entrySet().stream()
        .filter(entry -> entry.getValue() < startTick && rangeFilter.test(entry.getKey().range()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
