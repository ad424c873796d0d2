package io.seglog.client.admin;

import io.seglog.client.common.ControlClient;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Pages through the segment chains of a topic's ranges. */
record TopicDescriber(ControlClient control, TopicInfo topic, long timeoutNanos) {
  private static final int PAGE_SEGMENT_COUNT = 1000;

  /** Below 0, because an unclean seal can leave an empty segment that ends at offset 0. */
  private static final long FIRST_PAGE_OFFSET = -1;

  void describeRanges(Consumer<Result<TopicDescription>> callback) {
    FanOut.<Integer, RangeDescription>collectResults(
        IntStream.range(0, topic.getRoutesCount()).boxed().toList(),
        (rangeIndex, rangeCallback) -> requestPage(rangeIndex, new ArrayList<>(), rangeCallback),
        result -> callback.accept(result.map(ranges -> new TopicDescription(topic, ranges))));
  }

  private void requestPage(
      int rangeIndex, List<SegmentInfo> segments, Consumer<Result<RangeDescription>> callback) {
    var request =
        ListSegments.newBuilder()
            .setRange(TopicId.fromKey(topic.getTopicId()).getRangeId(rangeIndex).toKey())
            .setFromOffset(
                segments.isEmpty() ? FIRST_PAGE_OFFSET : segments.getLast().getEndOffset())
            .setLimit(PAGE_SEGMENT_COUNT);
    control.executeOperation(
        Operation.newBuilder().setListSegments(request),
        timeoutNanos,
        Result.forwardFailure(
            callback,
            result -> {
              SegmentPage page = result.getSegmentPage();
              segments.addAll(page.getSegmentsList());
              if (page.getHasMore()) {
                requestPage(rangeIndex, segments, callback);
              } else {
                callback.accept(
                    Result.ofValue(
                        new RangeDescription(
                            rangeIndex,
                            page.getRoute(),
                            page.getStartOffset(),
                            List.copyOf(segments))));
              }
            }));
  }
}
