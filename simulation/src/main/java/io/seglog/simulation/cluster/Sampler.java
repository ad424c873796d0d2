package io.seglog.simulation.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** The distributions from which a simulation draws its parameters. */
public record Sampler(RandomGenerator random) {
  public boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Both bounds are inclusive. */
  public int drawInteger(int minimum, int maximum) {
    return random.nextInt(minimum, maximum + 1);
  }

  /** Returns a value whose orders of magnitude are equally likely. */
  public long drawLogUniform(long minimum, long maximum) {
    return Math.round(minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
  }

  /** Returns a log-uniform duration with a resolution of one microsecond. */
  public Duration drawDuration(double minMillis, double maxMillis) {
    return Duration.ofNanos(
        1000 * drawLogUniform((long) (minMillis * 1000), (long) (maxMillis * 1000)));
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns {@code count} distinct elements in random order, or all if there are fewer. */
  public <T> List<T> drawElements(List<T> elements, int count) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.min(count, shuffled.size()));
  }
}
