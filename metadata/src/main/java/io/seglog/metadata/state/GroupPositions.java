package io.seglog.metadata.state;

import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.SegmentPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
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

  static List<GroupPositions> listPositions(Topic topic, Map<String, GroupEntry> entriesByGroup) {
    var positions = new ArrayList<GroupPositions>();
    for (int index = 0; index < topic.getRangeCount(); index++) {
      var offsetsByGroup = new TreeMap<String, OptionalLong>();
      for (Map.Entry<String, GroupEntry> entry : entriesByGroup.entrySet()) {
        if (entry.getValue().getOffsetCount() > 0) {
          offsetsByGroup.put(entry.getKey(), entry.getValue().findOffset(index));
        }
      }
      if (offsetsByGroup.isEmpty()) {
        break;
      }
      Range range = topic.getRange(index);
      positions.add(
          new GroupPositions(
              range.isIdle()
                  ? null
                  : new SegmentId(topic.getId().getRangeId(index), range.getEpoch()),
              range.getLeaderId(),
              range.listPage(ListSegments.getDefaultInstance(), /* limit= */ 0).build(),
              offsetsByGroup));
    }
    return positions;
  }
}
