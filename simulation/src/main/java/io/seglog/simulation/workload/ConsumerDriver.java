package io.seglog.simulation.workload;

import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.simulation.cluster.Sampler;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Assigns, seeks, pauses and resumes one production consumer. */
final class ConsumerDriver {
  private final Workload workload;
  private final int bufferBytes;
  private final ConsumerCore consumer;
  private final Map<TopicRange, RecordingReader> readersByRange = new LinkedHashMap<>();

  ConsumerDriver(Workload workload, ClientContext client) {
    this.workload = workload;
    bufferBytes = (int) workload.sampler.drawLogUniform(1 << 10, 1 << 20);
    var config = ConsumerConfig.DEFAULT.withBufferBytes(bufferBytes);
    consumer = new ConsumerCore(client, config, new Dispatcher());
  }

  void changeAssignment() {
    Sampler sampler = workload.sampler;
    WorkloadTopic topic = sampler.drawElement(workload.getTopics());
    TopicRange range = topic.drawRange();
    consumer.resume();
    switch (sampler.drawInteger(0, topic.hasFixedId() ? 7 : 5)) {
      case 0 -> consumer.pause();
      case 1 -> {
        consumer.unassign(range);
        readersByRange.remove(range);
      }
      case 2, 3 -> assignRange(topic, range, StartPosition.EARLIEST);
      case 4, 5 -> assignRange(topic, range, StartPosition.LATEST);
      default ->
          assignRange(
              topic, range, StartPosition.ofOffset(topic.drawCommittedOffset(range.index())));
    }
  }

  void assignRange(WorkloadTopic topic, TopicRange range, StartPosition position) {
    readersByRange.put(range, new RecordingReader(topic, range.index(), position));
    consumer.assign(range, position);
  }

  void resumeDelivery() {
    consumer.resume();
  }

  Stream<String> describeLaggingReaders() {
    return readersByRange.entrySet().stream()
        .filter(entry -> entry.getValue().isLagging())
        .map(entry ->
            "reader of %s with bufferBytes=%d %s"
                .formatted(entry.getKey(), bufferBytes, entry.getValue()));
  }

  private final class Dispatcher implements RecordHandler {
    @Override
    public void onStart(TopicRange range, RangeId rangeId, long offset) {
      getReader(range).recordStart(rangeId.getTopicId(), offset);
    }

    @Override
    public void onRecord(TopicRange range, RecordCursor record) {
      getReader(range).recordRead(record);
    }

    @Override
    public void onFailure(TopicRange range, Failure failure) {
      RecordingReader reader = getReader(range);
      reader.recordFailure(failure, workload.getMonitor());
      readersByRange.remove(range);
      if (failure.getCode() == ErrorCode.OFFSET_OUT_OF_RANGE) {
        assignRange(reader.getTopic(), range, StartPosition.EARLIEST);
      }
    }

    private RecordingReader getReader(TopicRange range) {
      RecordingReader reader = readersByRange.get(range);
      if (reader == null) {
        throw new AssertionError("range=" + range + " got an event, but is not assigned");
      }
      return reader;
    }
  }
}
