package io.seglog.client.admin;

import io.seglog.client.common.ControlClient;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.protocol.message.TopicInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One description of a topic, which pages through the segment chains of its ranges. */
final class TopicDescriber {
  private static final int PAGE_SEGMENT_COUNT = 1000;

  private final ControlClient control;
  private final TopicInfo topic;
  private final long timeoutNanos;
  private final Consumer<Result<TopicDescription>> callback;
  private final Map<Integer, RangeDescription> rangesByIndex = new TreeMap<>();
  private boolean failed;

  TopicDescriber(
      ControlClient control,
      TopicInfo topic,
      long timeoutNanos,
      Consumer<Result<TopicDescription>> callback) {
    this.control = control;
    this.topic = topic;
    this.timeoutNanos = timeoutNanos;
    this.callback = callback;
  }

  void describeRanges() {
    for (int index = 0; index < topic.getRoutesCount(); index++) {
      requestPage(index, new ArrayList<>());
    }
  }

  private void requestPage(int rangeIndex, List<SegmentInfo> segments) {
    var request =
        ListSegments.newBuilder()
            .setRange(TopicId.fromKey(topic.getTopicId()).getRangeId(rangeIndex).toKey())
            .setFromOffset(segments.isEmpty() ? 0 : segments.getLast().getEndOffset())
            .setLimit(PAGE_SEGMENT_COUNT);
    control.executeOperation(
        Operation.newBuilder().setListSegments(request),
        timeoutNanos,
        result -> {
          if (result.isSuccess()) {
            handlePage(rangeIndex, segments, result.getValue().getSegmentPage());
          } else if (!failed) {
            failed = true;
            callback.accept(Result.ofFailure(result.getFailure()));
          }
        });
  }

  private void handlePage(int rangeIndex, List<SegmentInfo> segments, SegmentPage page) {
    segments.addAll(page.getSegmentsList());
    if (page.getHasMore()) {
      requestPage(rangeIndex, segments);
      return;
    }
    rangesByIndex.put(
        rangeIndex,
        new RangeDescription(
            rangeIndex, page.getRoute(), page.getStartOffset(), List.copyOf(segments)));
    if (rangesByIndex.size() == topic.getRoutesCount()) {
      callback.accept(
          Result.ofValue(new TopicDescription(topic, List.copyOf(rangesByIndex.values()))));
    }
  }
}
