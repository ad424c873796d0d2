package io.seglog.loadgen.workload;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The topics that one generator process writes and reads: of the workload's topics in order of
 * traffic, each one whose rank modulo {@code partCount} is {@code partIndex}.
 *
 * <p>A <em>slot</em> numbers a range within this set: {@code topicIndex * rangesPerTopic +
 * rangeIndex}.
 */
public record TopicSet(Workload workload, String namePrefix, int partIndex, int partCount) {
  private static final long MIN_SEGMENT_SIZE_BYTES = 1 << 20;

  public TopicSet {
    if (partIndex < 0 || partIndex >= partCount || partCount > workload.topicCount()) {
      throw new IllegalArgumentException(
          "part %d/%d is invalid: expected 0 <= index < count <= topics=%d"
              .formatted(partIndex, partCount, workload.topicCount()));
    }
  }

  /** Creates the set of all topics of {@code workload}. */
  public TopicSet(Workload workload, String namePrefix) {
    this(workload, namePrefix, 0, 1);
  }

  public int getTopicCount() {
    return Math.ceilDiv(workload.topicCount() - partIndex, partCount);
  }

  public int getSlotCount() {
    return getTopicCount() * workload.rangesPerTopic();
  }

  public String getTopicName(int topicIndex) {
    return namePrefix + getRank(topicIndex);
  }

  public RangeSlot getRangeSlot(int slot) {
    int rangesPerTopic = workload.rangesPerTopic();
    return new RangeSlot(slot, getTopicName(slot / rangesPerTopic), slot % rangesPerTopic);
  }

  /** Returns this set's fraction of the workload's traffic. */
  public double getTrafficShare() {
    return IntStream.range(0, getTopicCount()).mapToDouble(this::getWeight).sum()
        / IntStream.range(0, workload.topicCount()).mapToDouble(this::getWeightOfRank).sum();
  }

  /**
   * Returns the configs of a topic. Segment sizes proportional to the square root of the traffic
   * give the fewest rolls for the disk space that the active segments occupy.
   */
  public Map<String, String> getTopicConfigs(int topicIndex) {
    var configs = new TreeMap<>(workload.topicConfigs());
    if (workload.hottestSegmentSizeBytes() > 0) {
      long sizeBytes =
          (long) ((double) workload.hottestSegmentSizeBytes() * Math.sqrt(getWeight(topicIndex)));
      configs.putIfAbsent(
          "segment.bytes", String.valueOf(Math.max(MIN_SEGMENT_SIZE_BYTES, sizeBytes)));
    }
    return configs;
  }

  /** Returns the traffic of a topic relative to that of the workload's hottest topic. */
  double getWeight(int topicIndex) {
    return getWeightOfRank(getRank(topicIndex));
  }

  private double getWeightOfRank(int rank) {
    return Math.pow(rank + 1, -workload.topicZipfExponent());
  }

  private int getRank(int topicIndex) {
    return topicIndex * partCount + partIndex;
  }
}
