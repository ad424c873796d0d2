package io.seglog.simulation.coordinator;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.history.TransactionHistory;
import io.seglog.history.Violation;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Follows one topic, sometimes from its start again, and records what it reads. */
abstract sealed class RandomReader {
  final TransactionWorkload workload;
  final SimulatedCluster cluster;
  final Sampler sampler;
  final ClientContext client;
  final TransactionTopic topic;
  final TopicRange range;
  final Isolation isolation;
  private TransactionHistory.@Nullable Reader pass;

  RandomReader(TransactionWorkload workload, TransactionTopic topic, Isolation isolation) {
    this.workload = workload;
    this.isolation = isolation;
    cluster = workload.cluster;
    sampler = cluster.getSampler();
    client = sampler.drawElement(workload.readerClients);
    this.topic = topic;
    range = topic.getRange();
  }

  /** Describes the reader if it knows that it is below {@code endOffset}. */
  abstract Optional<String> findLag(long endOffset);

  /** Starts a new pass at the start offset, if that needs no response to a running request. */
  void requestRewind() {}

  void recordEnd() {
    if (pass != null) {
      pass.recordEnd();
    }
  }

  /** The pass must also read the records below {@code startOffset} that nothing may delete. */
  void startPass(long startOffset) {
    if (!topic.isRecreated()) {
      pass =
          cluster
              .getHistory()
              .getTransactions()
              .openReader(
                  toString(),
                  range.topic(),
                  isolation,
                  Math.min(startOffset, topic.findDeletableEndOffset()));
    }
  }

  void recordRead(long offset, ByteBuffer value) {
    long recordId = TransactionWorkload.Value.parseRecordId(value);
    cluster.countEvent("transaction_reads");
    if (pass != null) {
      pass.recordRead(offset, recordId);
    } else if (isolation == Isolation.READ_COMMITTED) {
      cluster.getHistory().getTransactions().recordReadWithoutOffset(recordId);
    }
  }

  @Override
  public String toString() {
    return "%s (%s, %s)".formatted(getClass().getSimpleName(), range, isolation);
  }

  /** Fetches from the leader, a follower or a gateway. */
  static final class KafkaReader extends RandomReader {
    private final String softwareName =
        sampler.drawElement(List.of(SimulatedKafkaClient.JAVA, "kafka-python"));
    private final String rack = sampler.drawElement(List.of("", "dc0", "dc1"));
    private final KafkaRoute route =
        new KafkaRoute(cluster, client.getEnvironment(), softwareName, 0);
    private final AdminCore admin = new AdminCore(client);
    private long nextOffset = -1;
    private String lastResponse = "";

    KafkaReader(TransactionWorkload workload, TransactionTopic topic, Isolation isolation) {
      super(workload, topic, isolation);
      rewindReader();
    }

    @Override
    Optional<String> findLag(long endOffset) {
      return nextOffset >= endOffset
          ? Optional.empty()
          : Optional.of(
              "%s of software=%s is at offset=%d of %d after %s"
                  .formatted(this, softwareName, nextOffset, endOffset, lastResponse));
    }

    private void rewindReader() {
      nextOffset = -1;
      admin.findOffset(
          range,
          ClientMethods.EARLIEST_TIMESTAMP,
          isolation,
          result -> {
            if (result.isSuccess()) {
              nextOffset = result.getValue().getOffset();
              startPass(nextOffset);
              fetchRecords();
            } else {
              cluster.scheduleTask(Duration.ofMillis(200), this::rewindReader);
            }
          });
    }

    private void fetchRecords() {
      FetchRequestData request =
          SimulatedKafkaClient.createFetchRequest(range.topic(), rack, nextOffset)
              .setIsolationLevel((byte) (isolation == Isolation.READ_COMMITTED ? 1 : 0))
              .setMaxWaitMs(1000);
      request
          .topics()
          .getFirst()
          .partitions()
          .getFirst()
          .setPartitionMaxBytes((int) sampler.drawLogUniform(50, 1 << 20));
      route.callApi(
          request,
          11,
          response -> Errors.forCode(getPartition(response).errorCode()),
          response -> handlePartition(getPartition(response)));
    }

    private void handlePartition(PartitionData partition) {
      lastResponse = "lastStableOffset=" + partition.lastStableOffset();
      if (partition.errorCode() != 0 || (workload.isRunning && sampler.drawBoolean(0.01))) {
        cluster.scheduleTask(Duration.ofMillis(10), this::rewindReader);
        return;
      }
      if (partition.preferredReadReplica() >= 0) {
        route.switchBroker(partition.preferredReadReplica());
      }
      for (RecordBatch batch : ((MemoryRecords) partition.records()).batches()) {
        batch.forEach(record -> {
          if (!batch.isControlBatch() && record.offset() >= nextOffset) {
            recordRead(record.offset(), record.value());
          }
        });
        nextOffset = Math.max(nextOffset, batch.nextOffset());
      }
      cluster.scheduleTask(sampler.drawDuration(0.1, 300), this::fetchRecords);
    }

    private static PartitionData getPartition(ApiMessage response) {
      return ((FetchResponseData) response).responses().getFirst().partitions().getFirst();
    }
  }

  /** Subscribes, or reads sealed segments directly. */
  static final class NativeReader extends RandomReader implements RecordHandler {
    private final ConsumerCore consumer =
        new ConsumerCore(client, ConsumerConfig.DEFAULT.withIsolation(isolation), this);

    NativeReader(TransactionWorkload workload, TransactionTopic topic, Isolation isolation) {
      super(workload, topic, isolation);
      rewindReader();
      workload.repeatAction(1000, 20_000, this::rewindReader);
    }

    @Override
    void requestRewind() {
      rewindReader();
    }

    @Override
    Optional<String> findLag(long endOffset) {
      return Optional.empty();
    }

    @Override
    public void onStart(TopicRange source, RangeId rangeId, long offset) {
      startPass(offset);
    }

    @Override
    public void onRecord(TopicRange source, RecordCursor record) {
      recordRead(record.getOffset(), ByteBuffer.wrap(Objects.requireNonNull(record.copyValue())));
    }

    @Override
    public void onFailure(TopicRange source, Failure failure) {
      if (failure.getCode() != ErrorCode.OFFSET_OUT_OF_RANGE && !topic.isRecreated()) {
        cluster
            .getHistory()
            .addViolation(Violation.Kind.UNEXPECTED_FAILURE, this + " gets " + failure);
      }
      cluster.scheduleTask(Duration.ofMillis(200), this::rewindReader);
    }

    private void rewindReader() {
      consumer.unassign(range);
      consumer.assign(range, StartPosition.EARLIEST);
    }
  }
}
