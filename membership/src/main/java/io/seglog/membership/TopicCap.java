package io.seglog.membership;

import io.seglog.protocol.Failures;

/** Numbers of topics and ranges: a prefix's cap, or what counts toward it. */
public record TopicCap(long topicCount, long rangeCount) {
  public static final TopicCap ZERO = new TopicCap(0, 0);
  public static final TopicCap UNLIMITED = new TopicCap(Long.MAX_VALUE, Long.MAX_VALUE);

  public TopicCap add(TopicCap other) {
    return new TopicCap(topicCount + other.topicCount, rangeCount + other.rangeCount);
  }

  public TopicCap subtract(TopicCap other) {
    return new TopicCap(topicCount - other.topicCount, rangeCount - other.rangeCount);
  }

  public TopicCap divide(int divisor) {
    return new TopicCap(topicCount / divisor, rangeCount / divisor);
  }

  /**
   * Returns whether {@code used} may grow by {@code growth}. A count that stays may be too high.
   */
  public boolean admits(TopicCap used, TopicCap growth) {
    return admitsTopics(used, growth) && used.rangeCount + growth.rangeCount <= rangeCount;
  }

  /** Requires that {@link #admits} is false. */
  public String describeRefusal(String prefix, TopicCap used, TopicCap growth) {
    String format =
        "prefix %s has %d %s, and %d more would exceed its cap of %d (see `seglog quota caps`)";
    String quotedPrefix = Failures.quoteText(prefix);
    return admitsTopics(used, growth)
        ? format.formatted(quotedPrefix, used.rangeCount, "ranges", growth.rangeCount, rangeCount)
        : format.formatted(quotedPrefix, used.topicCount, "topics", growth.topicCount, topicCount);
  }

  TopicCap lowerTo(TopicCap other) {
    return new TopicCap(
        Math.min(topicCount, other.topicCount), Math.min(rangeCount, other.rangeCount));
  }

  private boolean admitsTopics(TopicCap used, TopicCap growth) {
    return growth.topicCount == 0 || used.topicCount + growth.topicCount <= topicCount;
  }
}
