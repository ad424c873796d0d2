package io.seglog.loadgen.workload;

import io.seglog.protocol.Hashes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Draws the arrival times, topics, keys and values of one producer. Not thread-safe. */
public final class TrafficSampler {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  // Multiples of the golden ratio keep successive hot sets far from all earlier ones.
  private static final double HOT_SET_STEP = (Math.sqrt(5) - 1) / 2;

  private final Workload workload;
  private final int topicCount;
  private final SplittableRandom random;
  private final DiscreteSampler topicSampler;
  private final DiscreteSampler keySampler;
  private final double meanLogSize;

  public TrafficSampler(TopicSet topics, Team team, SplittableRandom random) {
    this.random = random;
    workload = topics.workload();
    topicCount = team.topicCount();
    UniformRandomProvider provider = random::nextLong;
    double[] weights = IntStream.range(0, topicCount).mapToDouble(topics::getWeight).toArray();
    topicSampler = AliasMethodDiscreteSampler.of(provider, weights);
    keySampler =
        RejectionInversionZipfSampler.of(provider, workload.keyCount(), workload.keyZipfExponent());
    double sigma = workload.valueSizeSigma();
    meanLogSize = Math.log((double) workload.meanValueSizeBytes()) - sigma * sigma / 2;
  }

  /** Returns the time to the next arrival of a Poisson process. */
  public double drawIntervalNanos(double meanIntervalNanos) {
    return random.nextExponential() * meanIntervalNanos;
  }

  /**
   * Returns a topic index within the team, for the hot set that applies {@code elapsedNanos} into
   * the run.
   */
  public int drawTopicIndex(long elapsedNanos) {
    int rank = topicSampler.sample();
    if (workload.hotSetIntervalNanos() == 0) {
      return rank;
    }
    long hotSetIndex = elapsedNanos / workload.hotSetIntervalNanos();
    return (int) ((rank + (long) ((double) hotSetIndex * HOT_SET_STEP * topicCount)) % topicCount);
  }

  public long drawKey() {
    return keySampler.sample();
  }

  public int getRangeIndex(long key) {
    return Math.floorMod(Hashes.mixBits(key), workload.rangesPerTopic());
  }

  /** Returns a new value of log-normal size. Its random bytes never repeat those of another. */
  public byte[] drawValue(int minSizeBytes) {
    double size = Math.exp(meanLogSize + workload.valueSizeSigma() * random.nextGaussian());
    byte[] value =
        new byte[Math.clamp(Math.round(size), minSizeBytes, Workload.MAX_VALUE_SIZE_BYTES)];
    int randomSizeBytes = (int) (value.length * (1 - workload.valueCompressibility()));
    int lastIndex = value.length - Long.BYTES;
    // RandomGenerator.nextBytes stores one byte at a time, and cannot fill a part of an array.
    for (int index = 0; index < randomSizeBytes; index += Long.BYTES) {
      LONG_VIEW.set(value, Math.min(index, lastIndex), random.nextLong());
    }
    return value;
  }
}
