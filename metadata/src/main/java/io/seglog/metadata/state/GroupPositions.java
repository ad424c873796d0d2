package io.seglog.metadata.state;

import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.SegmentPage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the committed offsets of one range, from which the lag of its groups follows.
 *
 * @param bounds the start offset, the sealed end offset and the gaps, without segments
 * @param offsetsByGroup empty for a group that has committed only in other ranges of the topic
 */
public record GroupPositions(
    @Nullable SegmentId activeSegment,
    int leaderId,
    SegmentPage bounds,
    Map<String, OptionalLong> offsetsByGroup) {

  static Optional<GroupPositions> copyPositions(
      Topic topic, int rangeIndex, Map<String, GroupEntry> entriesByGroup) {
    if (rangeIndex >= topic.getRangeCount()) {
      return Optional.empty();
    }
    var offsetsByGroup = new LinkedHashMap<String, OptionalLong>();
    entriesByGroup.forEach((group, entry) -> {
      if (entry.getOffsetCount() > 0) {
        offsetsByGroup.put(group, entry.findOffset(rangeIndex));
      }
    });
    if (offsetsByGroup.isEmpty()) {
      return Optional.empty();
    }
    Range range = topic.getRange(rangeIndex);
    return Optional.of(
        new GroupPositions(
            range.isIdle()
                ? null
                : new SegmentId(topic.getId().getRangeId(rangeIndex), range.getEpoch()),
            range.getLeaderId(),
            range.listPage(ListSegments.getDefaultInstance(), /* limit= */ 0).build(),
            offsetsByGroup));
  }
}
