package io.seglog.systemtests.moves;

import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BooleanSupplier;

/** Groups of two members that read one topic, each range of which gets a record every 20 ms. */
final class GroupWorkload implements AutoCloseable {
  private static final String TOPIC = "events";
  private static final int RANGE_COUNT = 6;
  private static final int MEMBER_COUNT = 2;
  private static final long SEND_INTERVAL_MILLIS = 20;

  private record Group(Library library, String name, Deliveries deliveries) {}

  private final TestCluster cluster;
  private final Members members;
  private final List<Group> groups = new ArrayList<>();
  private final ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor();
  private final AtomicLong endOffset = new AtomicLong();
  private final LongAccumulator maxAppendNanos = new LongAccumulator(Math::max, 0);

  GroupWorkload(TestCluster cluster) {
    this.cluster = cluster;
    cluster.getAdmin().createTopic(TOPIC, RANGE_COUNT, Map.of()).join();
    members = new Members(cluster, TOPIC);
    Producer producer = cluster.getClient().createProducer();
    var _ =
        sender.scheduleAtFixedRate(
            () -> sendRecords(producer), 0, SEND_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  void startGroups(Library library, int groupCount) throws IOException {
    for (int index = 0; index < groupCount; index++) {
      var group = new Group(library, library + "-" + index, new Deliveries(RANGE_COUNT));
      groups.add(group);
      for (int i = 0; i < MEMBER_COUNT; i++) {
        members.startMember(library, group.name(), group.deliveries());
      }
    }
  }

  /**
   * Runs {@code change}, and waits until every group is stable and has read {@code settleTime} of
   * further records. Members notice a change only with their next heartbeat or commit.
   */
  Map<Library, Deliveries.Figures> measureChange(Runnable change, Duration settleTime) {
    change.run();
    awaitRecords(settleTime);
    groups.forEach(group -> waitUntil(group.name() + " is stable", () -> isStable(group)));
    awaitRecords(Duration.ofSeconds(1));
    var figures = new EnumMap<Library, Deliveries.Figures>(Library.class);
    groups.forEach(group ->
        figures.merge(group.library(), group.deliveries().takeFigures(), Deliveries.Figures::add));
    return figures;
  }

  /** Returns the longest append since the last call. Readers may pause for just as long. */
  long takeMaxAppendMillis() {
    return TimeUnit.NANOSECONDS.toMillis(maxAppendNanos.getThenReset());
  }

  @Override
  public void close() {
    sender.close();
    members.close();
  }

  private void sendRecords(Producer producer) {
    long startNanos = System.nanoTime();
    for (int index = 0; index < RANGE_COUNT; index++) {
      // A failed send leaves its range behind endOffset, which fails the next wait.
      var _ =
          producer
              .send(ProducerRecord.of(TOPIC, new byte[100]).withRangeIndex(index))
              .thenRun(() -> maxAppendNanos.accumulate(System.nanoTime() - startNanos));
    }
    endOffset.incrementAndGet();
  }

  private void awaitRecords(Duration duration) {
    long offset = endOffset.get() + duration.toMillis() / SEND_INTERVAL_MILLIS;
    for (Group group : groups) {
      waitUntil(
          group.name() + " reaches offset=" + offset, () -> group.deliveries().hasReached(offset));
    }
  }

  private boolean isStable(Group group) {
    return cluster
        .getClient()
        .getGroupAdmin()
        .describeGroup(group.name())
        .thenApply(description ->
            description.getSummary().getState().equals("Stable")
                && description.getMembersList().stream()
                        .filter(member -> member.getAssignmentCount() > 0)
                        .count()
                    == MEMBER_COUNT)
        .exceptionally(_ -> false)
        .join();
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    TestCluster.waitUntil(
        description,
        () -> {
          members.requireRunning();
          return condition.getAsBoolean();
        });
  }
}
