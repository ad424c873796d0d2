package io.seglog.cli.command;

import static java.util.stream.Collectors.joining;

import io.seglog.cli.output.Tables;
import io.seglog.client.admin.RangeDescription;
import io.seglog.client.admin.TopicDescription;
import io.seglog.metadata.operation.TopicConfigs;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicConfig;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.config.Settings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The result of {@code seglog topic describe}. */
record TopicReport(
    String name, String topicId, int shard, Map<String, Object> config, List<Range> ranges) {
  record Range(int index, int leader, int epoch, long startOffset, List<Segment> segments) {}

  /** The end offset and size of an active segment are null. */
  record Segment(
      long baseOffset,
      @Nullable Long endOffset,
      String state,
      List<Integer> replicas,
      @Nullable Long sizeBytes,
      int epoch) {}

  record SegmentRow(
      int range,
      int leader,
      String state,
      long baseOffset,
      @Nullable Long endOffset,
      @Nullable Long sizeBytes,
      List<Integer> replicas) {}

  static TopicReport fromDescription(TopicDescription description) {
    TopicInfo info = description.info();
    TopicConfig config = info.getConfig();
    var valuesByKey = new LinkedHashMap<String, Object>();
    valuesByKey.put("segment.bytes", config.getSegmentBytes());
    valuesByKey.put("segment.ms", config.getSegmentMillis());
    // Compaction and suspended cleanup make the effective retention unlimited, until they end.
    Settings stored = TopicConfigs.createSettings(info.getConfigOverridesList());
    valuesByKey.put("retention.ms", stored.getValue(TopicConfigs.RETENTION_MILLIS));
    valuesByKey.put("retention.bytes", stored.getValue(TopicConfigs.RETENTION_BYTES));
    valuesByKey.put("max.message.bytes", (long) config.getMaxBatchBytes());
    info.getConfigOverridesList()
        .forEach(entry -> valuesByKey.putIfAbsent(entry.getKey(), entry.getValue()));
    return new TopicReport(
        info.getName(),
        TopicId.fromKey(info.getTopicId()).toString(),
        info.getShardId(),
        valuesByKey,
        description.ranges().stream().map(TopicReport::convertRange).toList());
  }

  String formatText() {
    return """
    Topic:  %s
    Id:     %s
    Shard:  %d
    Config: %s

    %s\
    """
        .formatted(
            name,
            topicId,
            shard,
            config.entrySet().stream().map(Object::toString).collect(joining(" ")),
            Tables.formatTable(ranges.stream().flatMap(TopicReport::createRows).toList()));
  }

  private static Stream<SegmentRow> createRows(Range range) {
    if (range.segments.isEmpty()) {
      return Stream.of(
          new SegmentRow(
              range.index, range.leader, "EMPTY", range.startOffset, null, null, List.of()));
    }
    return range.segments.stream()
        .map(segment ->
            new SegmentRow(
                range.index,
                range.leader,
                segment.state,
                segment.baseOffset,
                segment.endOffset,
                segment.sizeBytes,
                segment.replicas));
  }

  private static Range convertRange(RangeDescription range) {
    return new Range(
        range.index(),
        range.route().getLeaderId(),
        range.route().getEpoch(),
        range.startOffset(),
        range.segments().stream().map(TopicReport::convertSegment).toList());
  }

  private static Segment convertSegment(SegmentInfo segment) {
    boolean sealed = segment.hasEndOffset();
    String cleanState = segment.hasFirstEpoch() ? "COMPACTED" : "SEALED";
    String sealedState = segment.getUnclean() ? "SEALED_UNCLEAN" : cleanState;
    return new Segment(
        segment.getBaseOffset(),
        sealed ? segment.getEndOffset() : null,
        sealed ? sealedState : "ACTIVE",
        segment.getReplicasList().stream().map(BrokerIdentity::getBrokerId).toList(),
        sealed ? segment.getSizeBytes() : null,
        segment.getEpoch());
  }
}
