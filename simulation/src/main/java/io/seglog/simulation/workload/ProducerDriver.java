package io.seglog.simulation.workload;

import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.SendCallback;
import io.seglog.history.AppendStream;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.Compression;
import io.seglog.simulation.cluster.Sampler;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends records through one production producer. */
final class ProducerDriver {
  private final Workload workload;
  private final ClientContext client;
  private final ProducerCore producer;
  private final Map<TopicRange, AppendStream> streamsByRange = new HashMap<>();

  private final Map<TopicRange, WorkloadTopic> unansweredRanges = new LinkedHashMap<>();

  ProducerDriver(Workload workload, ClientContext client, Duration deliveryTimeout) {
    this.workload = workload;
    this.client = client;
    Sampler sampler = workload.sampler;
    producer =
        new ProducerCore(
            client,
            ProducerConfig.DEFAULT
                .withDeliveryTimeout(deliveryTimeout)
                .withLinger(Duration.ofMillis(sampler.drawElement(List.of(0, 0, 1, 10))))
                .withBatchBytes((int) sampler.drawLogUniform(100, 64 << 10))
                .withCompression(sampler.drawBoolean(0.1) ? Compression.GZIP : Compression.NONE));
  }

  void sendRecords() {
    if (!workload.tryStartSend()) {
      return;
    }
    WorkloadTopic topic = workload.drawSkewedTopic();
    for (long i = workload.sampler.drawLogUniform(1, 4); i > 0; i--) {
      sendRecord(topic, topic.drawRange());
    }
  }

  /** Closes the producer once all its records have an outcome. */
  void closeAfterFlush() {
    producer.flush(() -> client.getEnvironment().eventLoop().execute(producer::close));
  }

  void requireAnswer(WorkloadTopic topic, TopicRange range) {
    unansweredRanges.put(range, topic);
  }

  /** Sends a record to each range that still owes an answer, and returns those ranges. */
  List<TopicRange> probeRanges() {
    new LinkedHashMap<>(unansweredRanges).forEach((range, topic) -> sendRecord(topic, range));
    return List.copyOf(unansweredRanges.keySet());
  }

  private void sendRecord(WorkloadTopic topic, TopicRange range) {
    AppendStream stream =
        streamsByRange.computeIfAbsent(
            range, _ -> topic.getHistory().getRange(range.index()).openAppendStream());
    long recordId = stream.beginAppend();
    topic.countSentRecord(range.index(), workload.areWallClocksReliable());
    OperationMonitor.Completion completion =
        workload.getMonitor().beginOperation(OperationMonitor.APPEND, topic);
    producer.send(
        topic.getPayloads().createRecord(range.topic(), recordId).withRangeIndex(range.index()),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            stream.recordAcknowledgement(recordId, rangeId.getTopicId(), offset);
            completion.recordOutcome(null);
            unansweredRanges.remove(range);
          }

          @Override
          public void onFailed(Failure failure) {
            stream.recordFailure(recordId, failure);
            completion.recordOutcome(failure);
            if (failure.getCode() == ErrorCode.UNKNOWN_TOPIC) {
              unansweredRanges.remove(range);
            }
          }
        });
  }
}
