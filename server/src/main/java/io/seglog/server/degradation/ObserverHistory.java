package io.seglog.server.degradation;

import io.seglog.membership.Membership;
import io.seglog.protocol.message.MeasureBrokersResponse;
import io.seglog.protocol.message.ProbeSummary;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** The latest measurements of the local broker by one observer, and the rule that judges them. */
final class ObserverHistory {
  static final int SAMPLE_COUNT = 3;
  private static final int SLOW_FACTOR = 3;

  /**
   * References this slow are overloaded. A little more load then multiplies a broker's delay, and
   * its handover would only deepen their overload.
   */
  private static final long OVERLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int SLOW_FACTOR_IN_OVERLOAD = 10;

  /** A permanently longer route becomes the distance at this rate per measurement. */
  private static final long DISTANCE_DRIFT_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** A busy loop that runs for less than this share of the time lacks CPU time. */
  private static final double MIN_OWN_WORK_CPU_SHARE = 0.1;

  /**
   * One measurement. Delays exclude the network distance, and {@code referenceNanos} is the longer
   * one of the reference broker and the observer.
   */
  record Sample(
      long delayNanos,
      long writeWaitNanos,
      long referenceNanos,
      long observerNanos,
      boolean unconnectable,
      boolean delayedByOwnWork) {
    boolean isSlow() {
      return exceedsReference(delayNanos, referenceNanos);
    }

    /** Returns whether only the reference broker's delay keeps this sample from being slow. */
    boolean isMaskedByReference() {
      return !isSlow() && exceedsReference(delayNanos, observerNanos);
    }
  }

  private final Deque<Sample> samples = new ArrayDeque<>();
  private long distanceNanos = ProbeSeries.TIMEOUT_NANOS;

  /** Counts the replacements of the reference broker. */
  private int referenceIndex;

  private int consecutiveMaskedCount;

  /**
   * Converts a measurement, and updates the distance. With {@code isEquallyDistant}, the distance
   * of the reference broker is also the local one's, whose own could include a standing queue.
   */
  Sample createSample(MeasureBrokersResponse measurement, boolean isEquallyDistant) {
    ProbeSummary subject = measurement.getSubject();
    ProbeSummary reference = measurement.getReference();
    if (isEquallyDistant && reference.getDistanceNanos() > 0) {
      distanceNanos = reference.getDistanceNanos();
    } else if (subject.getDistanceNanos() > 0) {
      distanceNanos = Math.min(subject.getDistanceNanos(), distanceNanos + DISTANCE_DRIFT_NANOS);
    }
    return new Sample(
        Math.max(0, subject.getDelayNanos() - getDistanceNanos()),
        subject.getWriteWaitNanos(),
        Math.max(
            reference.getDelayNanos() - reference.getDistanceNanos(),
            measurement.getObserver().getDelayNanos()),
        measurement.getObserver().getDelayNanos(),
        subject.getUnconnectable(),
        isDelayedByOwnWork(subject, reference)
            || isDelayedByOwnWork(subject, measurement.getObserver()));
  }

  /**
   * Returns whether the subject's loop had at most half the idle time of the reference's, although
   * it got as much CPU time. A paused loop is not busy, a starved one gets less CPU time, and a
   * slow disk or link leaves a loop idle.
   */
  private static boolean isDelayedByOwnWork(ProbeSummary subject, ProbeSummary reference) {
    return 2 * (1 - subject.getLoopBusyShare()) <= 1 - reference.getLoopBusyShare()
        && subject.getLoopCpuShare()
            >= Math.max(MIN_OWN_WORK_CPU_SHARE, reference.getLoopCpuShare());
  }

  void addSample(Sample sample) {
    if (sample.isMaskedByReference()) {
      referenceIndex++;
      consecutiveMaskedCount++;
    } else {
      consecutiveMaskedCount = 0;
    }
    samples.addLast(sample);
    if (samples.size() > SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  void clearSamples() {
    samples.clear();
  }

  /** Two slow brokers would otherwise stay each other's reference, and neither be degraded. */
  int getReferenceIndex() {
    return referenceIndex;
  }

  /** Returns 0 until a probe has succeeded. */
  long getDistanceNanos() {
    return distanceNanos == ProbeSeries.TIMEOUT_NANOS ? 0 : distanceNanos;
  }

  /**
   * Returns whether the local broker's best sample is much slower than the reference's worst. Loss
   * or pauses that affect all brokers at random rarely separate the two that far.
   */
  boolean isSlow() {
    return isFull() && exceedsReference(findBestSample().delayNanos(), getMaxReferenceNanos());
  }

  /** The verdict rests on the best sample, so one that shows no fault suffices. */
  boolean isDelayedByOwnWork() {
    return samples.stream().anyMatch(Sample::delayedByOwnWork);
  }

  boolean isNormal() {
    return isFull() && samples.stream().noneMatch(Sample::isSlow);
  }

  boolean isUnconnectable() {
    return isFull() && samples.stream().allMatch(Sample::unconnectable);
  }

  /**
   * The first masked sample is suspect, so that the next reference is tried at once. If that is
   * slow too, most brokers are.
   */
  boolean isLatestSampleSuspect() {
    Sample latest = samples.peekLast();
    return latest != null
        && (latest.isSlow()
            || latest.unconnectable()
            || (latest.isMaskedByReference() && consecutiveMaskedCount == 1));
  }

  /** Returns the delay of the latest sample's references, or 0 without a sample. */
  long getLatestReferenceNanos() {
    return samples.isEmpty() ? 0 : samples.getLast().referenceNanos();
  }

  boolean areReferencesSlowerThan(long delayNanos) {
    return isFull() && samples.stream().allMatch(sample -> sample.referenceNanos() > delayNanos);
  }

  Sample findBestSample() {
    return Collections.min(samples, Comparator.comparingLong(Sample::delayNanos));
  }

  long getMaxReferenceNanos() {
    return samples.stream().mapToLong(Sample::referenceNanos).max().orElseThrow();
  }

  private boolean isFull() {
    return samples.size() == SAMPLE_COUNT;
  }

  static boolean exceedsReference(long delayNanos, long referenceNanos) {
    int factor = referenceNanos > OVERLOAD_DELAY_NANOS ? SLOW_FACTOR_IN_OVERLOAD : SLOW_FACTOR;
    return delayNanos > factor * referenceNanos + Membership.MIN_SLOW_DELAY_NANOS;
  }
}
