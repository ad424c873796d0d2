package io.seglog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.SegmentEnds;
import java.util.ArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PackedSegmentEndsTest {
  /** Half of the epochs are negative, like those of compacted segments. */
  @Test
  void returnsEveryAddedEntry() {
    var random = new SplittableRandom(1);
    var packed = new PackedSegmentEnds();
    var expected = new ArrayList<SegmentEnds.Entry>();
    for (int count = 0; count < 100; count++) {
      var rangeId = new RangeId(random.nextLong(), random.nextLong(), random.nextInt(10_000));
      var segmentId = new SegmentId(rangeId, random.nextInt());
      long endOffset = random.nextLong(Long.MAX_VALUE);
      packed.addSegment(segmentId, endOffset);
      expected.add(
          SegmentEnds.Entry.newBuilder()
              .setSegment(segmentId.toKey())
              .setEndOffset(endOffset)
              .build());
    }

    assertThat(packed).containsExactlyElementsOf(expected);
  }
}
