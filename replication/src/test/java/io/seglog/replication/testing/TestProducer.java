package io.seglog.replication.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** Appends to one range continuously, with five batches in flight, and retries on other brokers. */
public final class TestProducer {
  private static final int WINDOW_SIZE = 5;
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final TestCluster cluster;
  private final RangeId rangeId;
  private final long producerId;
  private final int valueBytes;
  private final Duration interval;
  private final Map<Integer, Long> offsetsBySequence = new TreeMap<>();
  private final Set<ErrorCode> errorCodes = new TreeSet<>();
  private int brokerId;
  private int attempt;
  private int acknowledgedCount;
  private int nextSequence;
  private int createdCount;
  private long attemptProgressNanos;
  private long progressNanos;
  private long longestStallNanos;
  private boolean stopping;

  public TestProducer(TestCluster cluster, RangeId rangeId) {
    this(cluster, rangeId, TestBatches.PRODUCER_ID, 100, Duration.ofMillis(10));
  }

  public TestProducer(
      TestCluster cluster, RangeId rangeId, long producerId, int valueBytes, Duration interval) {
    this.cluster = cluster;
    this.rangeId = rangeId;
    this.producerId = producerId;
    this.valueBytes = valueBytes;
    this.interval = interval;
    progressNanos = cluster.getSimulator().getNanoTime();
    attemptProgressNanos = progressNanos;
    sendBatches();
  }

  public int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  public Set<ErrorCode> getErrorCodes() {
    return errorCodes;
  }

  /** Returns the longest simulated time between two acknowledgements. */
  public Duration getLongestStall() {
    return Duration.ofNanos(longestStallNanos);
  }

  /** Completes the batches in flight, and checks that each is stored once, at its offset. */
  public void stopAndVerify() {
    stopAndVerify(List.of(this));
  }

  public static void stopAndVerify(List<TestProducer> producers) {
    producers.forEach(producer -> producer.stopping = true);
    producers.forEach(producer -> producer.cluster.runUntil(producer::isStopped));
    producers.forEach(TestProducer::verifyLog);
  }

  private boolean isStopped() {
    return stopping && acknowledgedCount == createdCount;
  }

  private void verifyLog() {
    List<String> labels = cluster.readLabels(rangeId);
    assertThat(labels.stream().filter(label -> label.startsWith(producerId + ":")).count())
        .isEqualTo(createdCount);
    assertThat(List.copyOf(offsetsBySequence.values())).isSorted();
    offsetsBySequence.forEach((sequence, offset) ->
        assertThat(labels.get(offset.intValue()))
            .isEqualTo(TestBatches.formatLabel(producerId, sequence)));
  }

  private void sendBatches() {
    if (isStopped()) {
      return;
    }
    if (cluster.getSimulator().getNanoTime() - attemptProgressNanos
        > REQUEST_TIMEOUT_NANOS + interval.toNanos()) {
      startAttempt(brokerId + 1);
    }
    while (nextSequence < (stopping ? createdCount : acknowledgedCount + WINDOW_SIZE)) {
      int sequence = nextSequence++;
      int sendAttempt = attempt;
      createdCount = Math.max(createdCount, nextSequence);
      cluster
          .getBroker(brokerId)
          .submitAppend(
              rangeId,
              TestBatches.createBatch(producerId, sequence, valueBytes),
              result -> onResult(sequence, sendAttempt, result));
    }
    cluster.getSimulator().schedule(interval, this::sendBatches);
  }

  private void onResult(int sequence, int sendAttempt, Result<Long> result) {
    if (result.isSuccess()) {
      recordOffset(sequence, result.getValue());
      return;
    }
    Failure failure = result.getFailure();
    errorCodes.add(failure.getCode());
    if (sendAttempt == attempt) {
      startAttempt(failure.hasRoute() ? failure.getRoute().getLeaderId() : brokerId + 1);
    }
  }

  private void recordOffset(int sequence, long offset) {
    assertThat(offsetsBySequence.computeIfAbsent(sequence, _ -> offset)).isEqualTo(offset);
    while (offsetsBySequence.containsKey(acknowledgedCount)) {
      acknowledgedCount++;
    }
    nextSequence = Math.max(nextSequence, acknowledgedCount);
    long nowNanos = cluster.getSimulator().getNanoTime();
    longestStallNanos = Math.max(longestStallNanos, nowNanos - progressNanos);
    progressNanos = nowNanos;
    attemptProgressNanos = nowNanos;
  }

  private void startAttempt(int nextBrokerId) {
    attempt++;
    brokerId = nextBrokerId % cluster.listBrokers().size();
    nextSequence = acknowledgedCount;
    attemptProgressNanos = cluster.getSimulator().getNanoTime();
  }
}
