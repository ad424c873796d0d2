package io.seglog.benchmarks.storage;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.record.BatchBuilder;
import io.seglog.runtime.Environment;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StoredSegment;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Option;

/** Appends single-record batches to one store in an open loop, with rolls and retention. */
final class AppendLoad {
  private static final long STEP_NANOS = 250_000;
  private static final int MAX_BATCHES_PER_STEP = 1024;
  private static final int MAX_BYTES_PER_STEP = 4 << 20;
  private static final int TEMPLATE_COUNT = 1024;

  /** The shape of the load. */
  static final class Options {
    @Option(names = "--topics", description = "Topics per store.")
    int topicCount = 600;

    @Option(names = "--ranges", description = "Ranges of each topic in each store.")
    int rangesPerTopic = 6;

    @Option(names = "--zipf", description = "Zipf exponent over topics; 0 is uniform.")
    double zipfExponent = 1;

    @Option(names = "--value-bytes", description = "Mean size of a value.")
    int meanValueBytes = 530;

    @Option(names = "--value-sigma", description = "Sigma of the log-normal sizes; 0 for one size.")
    double valueSizeSigma = 0.5;

    @Option(names = "--rate", description = "Batches/s per store; 0 saturates the store.")
    long batchesPerSecond = 250_000;

    @Option(names = "--warmup-seconds", description = "Duration before the measurement.")
    double warmupSeconds = 8;

    @Option(names = "--seconds", description = "Duration of the measurement.")
    double measuredSeconds = 10;

    @Option(names = "--roll-seconds", description = "Interval between the rolls of a range.")
    double rollSeconds = 3;

    @Option(names = "--roll-bytes", description = "Size at which a segment also rolls.")
    long rollBytes = 256 << 20;

    @Option(names = "--retention-seconds", description = "Lifetime of a sealed segment.")
    double retentionSeconds = 2;

    @Option(
        names = "--keep-every",
        description = "Keep every Nth topic for --keep-seconds; 0 for none.")
    int keptTopicInterval;

    @Option(names = "--keep-seconds", description = "Lifetime of a kept topic's sealed segments.")
    double keptSeconds = Double.POSITIVE_INFINITY;
  }

  private record Burst(long writeSequence, long intendedNanos, int batchCount) {}

  private record SealedSegment(StoredSegment segment, double expirySeconds) {}

  private final Environment environment;
  private final SegmentStore store;
  private final Options options;

  private final BatchView[] templates = new BatchView[TEMPLATE_COUNT];
  private final double[] cumulativeWeights;
  private final StoredSegment[] activeSegments;
  private final Deque<Burst> bursts = new ArrayDeque<>();
  private final Queue<SealedSegment> sealedSegments =
      new PriorityQueue<>(Comparator.comparingDouble(SealedSegment::expirySeconds));
  private final Histogram latencyNanos = new Histogram(3);
  private final long startNanos;
  private long batchCount;
  private long rollCount;
  private boolean stopped;

  AppendLoad(Environment environment, SegmentStore store, Options options) {
    this.environment = environment;
    this.store = store;
    this.options = options;
    Arrays.setAll(templates, _ -> createBatch());
    cumulativeWeights =
        IntStream.rangeClosed(1, options.topicCount)
            .mapToDouble(rank -> Math.pow(rank, -options.zipfExponent))
            .toArray();
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    activeSegments = new StoredSegment[options.topicCount * options.rangesPerTopic];
    long runId = environment.random().nextLong();
    for (int i = 0; i < activeSegments.length; i++) {
      var rangeId = new RangeId(runId, i / options.rangesPerTopic, i % options.rangesPerTopic);
      activeSegments[i] = store.createSegment(new SegmentId(rangeId, 0), 0);
    }
    startNanos = environment.clock().getNanoTime();
  }

  /** Returns the topic's position by traffic, where 0 is the hottest. */
  static long getTopicRank(StoredSegment segment) {
    return segment.getSegmentId().rangeId().topicLow();
  }

  void startLoad() {
    store.addCommitListener(this::recordLatencies);
    runStep();
  }

  /** Returns the latency of each batch that became durable after the warm-up. */
  Histogram stopLoad() {
    stopped = true;
    return latencyNanos.copy();
  }

  private void runStep() {
    double elapsedSeconds = getElapsedNanos() / 1e9;
    if (store.getHealth() == SegmentStore.Health.FULL
        || store.getHealth() == SegmentStore.Health.FAILED) {
      throw new IllegalStateException("the store has health=" + store.getHealth());
    }
    if (stopped) {
      return;
    }
    rollSegments(elapsedSeconds);
    while (!sealedSegments.isEmpty() && sealedSegments.element().expirySeconds <= elapsedSeconds) {
      store.deleteSegment(sealedSegments.remove().segment);
    }
    int maxCount = Math.clamp(MAX_BYTES_PER_STEP / options.meanValueBytes, 1, MAX_BATCHES_PER_STEP);
    if (options.batchesPerSecond == 0) {
      appendBurst(maxCount, getElapsedNanos());
    } else {
      long dueCount = (long) (elapsedSeconds * options.batchesPerSecond) - batchCount;
      appendBurst(
          (int) Math.min(dueCount, maxCount), (long) (batchCount * 1e9 / options.batchesPerSecond));
    }
    environment.eventLoop().schedule(STEP_NANOS, this::runStep);
  }

  private void appendBurst(int burstCount, long intendedNanos) {
    if (burstCount == 0 || store.isBacklogged()) {
      return;
    }
    long writeSequence = 0;
    for (int i = 0; i < burstCount; i++) {
      int index = drawRangeIndex();
      if (activeSegments[index].getSizeBytes() >= options.rollBytes) {
        rollSegment(index, getElapsedNanos() / 1e9);
      }
      StoredSegment segment = activeSegments[index];
      BatchView batch = templates[(int) (batchCount++ % TEMPLATE_COUNT)];
      batch.assignOffset(segment.getEndOffset(), 0);
      writeSequence = segment.appendBatch(batch);
    }
    bursts.add(new Burst(writeSequence, intendedNanos, burstCount));
  }

  private int drawRangeIndex() {
    double weight = environment.random().nextDouble(cumulativeWeights[options.topicCount - 1]);
    int searchResult = Arrays.binarySearch(cumulativeWeights, weight);
    int topicRank = searchResult < 0 ? -searchResult - 1 : searchResult;
    return topicRank * options.rangesPerTopic
        + environment.random().nextInt(options.rangesPerTopic);
  }

  private void rollSegments(double elapsedSeconds) {
    while (rollCount < (long) (elapsedSeconds / options.rollSeconds * activeSegments.length)) {
      rollSegment((int) (rollCount++ % activeSegments.length), elapsedSeconds);
    }
  }

  private void rollSegment(int index, double elapsedSeconds) {
    StoredSegment segment = activeSegments[index];
    segment.markSealed(segment.getEndOffset());
    boolean kept =
        options.keptTopicInterval > 0
            && (getTopicRank(segment) + 1) % options.keptTopicInterval == 0;
    double lifetimeSeconds = kept ? options.keptSeconds : options.retentionSeconds;
    sealedSegments.add(new SealedSegment(segment, elapsedSeconds + lifetimeSeconds));
    SegmentId segmentId = segment.getSegmentId();
    activeSegments[index] =
        store.createSegment(
            new SegmentId(segmentId.rangeId(), segmentId.epoch() + 1), segment.getEndOffset());
  }

  private void recordLatencies() {
    long elapsedNanos = getElapsedNanos();
    while (!bursts.isEmpty() && bursts.element().writeSequence <= store.getDurableSequence()) {
      Burst burst = bursts.remove();
      if (elapsedNanos / 1e9 >= options.warmupSeconds) {
        latencyNanos.recordValueWithCount(elapsedNanos - burst.intendedNanos, burst.batchCount);
      }
    }
  }

  private long getElapsedNanos() {
    return environment.clock().getNanoTime() - startNanos;
  }

  private BatchView createBatch() {
    double logFactor =
        options.valueSizeSigma * (environment.random().nextGaussian() - options.valueSizeSigma / 2);
    byte[] value = new byte[(int) (options.meanValueBytes * Math.exp(logFactor))];
    environment.random().nextBytes(value);
    var builder = new BatchBuilder(value.length);
    builder.appendRecord(0, null, value, List.of());
    ByteBuf contents = builder.buildBatch(BatchView.NO_PRODUCER_ID, (short) -1, -1);
    var batch = new BatchView();
    batch.wrapBuffer(
        environment.allocator().buffer(contents.readableBytes()).writeBytes(contents), 0);
    return batch;
  }
}
