package io.seglog.loadgen.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The topics that one generator process writes and reads: those of each team whose index modulo
 * {@code partCount} is {@code partIndex}. A workload with one team is divided in the same way by
 * the ranks of its topics, which are in order of traffic.
 *
 * <p>A <em>slot</em> numbers a range within this set: {@code topicIndex * rangesPerTopic +
 * rangeIndex}.
 */
public record TopicSet(Workload workload, String namePrefix, int partIndex, int partCount) {
  private static final long MIN_SEGMENT_SIZE_BYTES = 1 << 20;

  public TopicSet {
    boolean hasTeams = workload.teamCount() > 1;
    int maxPartCount = hasTeams ? workload.teamCount() : workload.topicCount();
    if (partIndex < 0 || partIndex >= partCount || partCount > maxPartCount) {
      throw new IllegalArgumentException(
          "part %d/%d is invalid: expected 0 <= index < count <= %s=%d"
              .formatted(partIndex, partCount, hasTeams ? "teams" : "topics", maxPartCount));
    }
  }

  /** Creates the set of all topics of {@code workload}. */
  public TopicSet(Workload workload, String namePrefix) {
    this(workload, namePrefix, 0, 1);
  }

  public int getTopicCount() {
    return hasTeams()
        ? Math.ceilDiv(workload.teamCount() - partIndex, partCount) * workload.topicCount()
        : Math.ceilDiv(workload.topicCount() - partIndex, partCount);
  }

  public List<Team> getTeams() {
    if (!hasTeams()) {
      double share =
          IntStream.range(0, getTopicCount()).mapToDouble(this::getWeight).sum()
              / IntStream.range(0, workload.topicCount()).mapToDouble(this::getWeightOfRank).sum();
      return List.of(new Team(0, 0, getTopicCount(), share));
    }
    return IntStream.iterate(
            0, index -> index < getTopicCount(), index -> index + workload.topicCount())
        .mapToObj(index ->
            new Team(
                getTeamIndex(index),
                index,
                workload.topicCount(),
                workload.getTeamShare(getTeamIndex(index))))
        .toList();
  }

  /** Returns the ranges of {@code team}. */
  public Stream<RangeSlot> streamRanges(Team team) {
    int firstSlot = team.firstTopicIndex() * workload.rangesPerTopic();
    return IntStream.range(firstSlot, firstSlot + team.topicCount() * workload.rangesPerTopic())
        .mapToObj(this::getRangeSlot);
  }

  /** Returns the ranges of all processes, each with the slot that it has in its own process. */
  public Stream<RangeSlot> streamGlobalRanges() {
    return IntStream.range(0, partCount)
        .mapToObj(index -> new TopicSet(workload, namePrefix, index, partCount))
        .flatMap(part -> IntStream.range(0, part.getSlotCount()).mapToObj(part::getRangeSlot));
  }

  public int getSlotCount() {
    return getTopicCount() * workload.rangesPerTopic();
  }

  public String getTopicName(int topicIndex) {
    String name =
        namePrefix
            + (hasTeams() ? "team" + getTeamIndex(topicIndex) + "-" : "")
            + getRank(topicIndex);
    return workload.topicNamesRandom()
        ? UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).toString().replace("-", "")
        : name;
  }

  public RangeSlot getRangeSlot(int slot) {
    int rangesPerTopic = workload.rangesPerTopic();
    return new RangeSlot(slot, getTopicName(slot / rangesPerTopic), slot % rangesPerTopic);
  }

  /** Returns this set's fraction of the workload's traffic. */
  public double getTrafficShare() {
    return getTeams().stream().mapToDouble(Team::trafficShare).sum();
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
    return hasTeams() ? topicIndex % workload.topicCount() : topicIndex * partCount + partIndex;
  }

  private int getTeamIndex(int topicIndex) {
    return topicIndex / workload.topicCount() * partCount + partIndex;
  }

  private boolean hasTeams() {
    return workload.teamCount() > 1;
  }
}
