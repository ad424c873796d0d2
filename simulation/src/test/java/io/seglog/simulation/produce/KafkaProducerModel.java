package io.seglog.simulation.produce;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * The sequence numbers, retries and epochs of an idempotent producer.
 *
 * <p>Any failed batch starts a new epoch. librdkafka then awaits all responses, and renumbers and
 * regroups the records of all partitions. The Java client renumbers the failed batch's partition,
 * and each other one once its numbered batches are complete.
 */
final class KafkaProducerModel {
  private static final int MAX_IN_FLIGHT_COUNT = 5;
  private static final int MAX_BATCH_RECORD_COUNT = 3;

  /** An expired record has {@code REQUEST_TIMED_OUT}. */
  final Map<String, Errors> resultsByValue = new LinkedHashMap<>();

  private record Entry(long timestamp, String value) {}

  private static final class Batch {
    final List<Entry> entries;
    int sequence;
    int attemptCount;
    boolean inFlight;

    Batch(List<Entry> entries, int sequence) {
      this.entries = entries;
      this.sequence = sequence;
    }
  }

  private static final class Partition {
    final KafkaTopicProbe topic;
    final List<Entry> unbatchedEntries = new ArrayList<>();
    final List<Batch> batches = new ArrayList<>();
    @Nullable SimulatedBroker leader;
    int epoch;
    int nextSequence;
    boolean draining;
    boolean needsRenumbering;

    Partition(KafkaTopicProbe topic) {
      this.topic = topic;
    }

    boolean hasRequests() {
      return batches.stream().anyMatch(batch -> batch.inFlight);
    }
  }

  private record Request(Partition partition, Batch batch) {}

  private record Link(SimulatedKafkaClient connection, Queue<Request> requests) {}

  private final String softwareName;
  private final boolean isJava;
  private final List<Partition> partitions;
  private final Map<SimulatedBroker, Link> linksByBroker = new LinkedHashMap<>();
  private int epoch;

  KafkaProducerModel(String softwareName, List<KafkaTopicProbe> topics) {
    this.softwareName = softwareName;
    isJava = softwareName.equals(SimulatedKafkaClient.JAVA);
    partitions = topics.stream().map(Partition::new).toList();
  }

  void addRecord(int topicIndex, long timestamp, String value) {
    partitions.get(topicIndex).unbatchedEntries.add(new Entry(timestamp, value));
  }

  boolean isIdle() {
    return partitions.stream()
        .allMatch(partition -> partition.batches.isEmpty() && partition.unbatchedEntries.isEmpty());
  }

  void readResponses() {
    for (Link link : linksByBroker.values()) {
      while (link.connection().hasResponse()) {
        handleResponse(
            link.requests().remove(),
            Errors.forCode(KafkaTopicProbe.awaitResult(link.connection()).errorCode()));
      }
    }
  }

  void sendBatches() {
    if (!isJava
        && partitions.stream().anyMatch(partition -> partition.needsRenumbering)
        && partitions.stream().anyMatch(Partition::hasRequests)) {
      return;
    }
    partitions.forEach(this::sendBatches);
  }

  /** Closes all connections without reading their responses. */
  void loseResponses() {
    for (Link link : linksByBroker.values()) {
      link.connection().close();
      link.requests().forEach(request -> handleResponse(request, Errors.NETWORK_EXCEPTION));
    }
    linksByBroker.clear();
  }

  void expireOldestBatch(int topicIndex) {
    Partition partition = partitions.get(topicIndex);
    if (!partition.batches.isEmpty() && !partition.hasRequests()) {
      failBatch(partition, partition.batches.getFirst(), Errors.REQUEST_TIMED_OUT);
    }
  }

  private void sendBatches(Partition partition) {
    if ((partition.draining || partition.needsRenumbering) && partition.hasRequests()) {
      return;
    }
    partition.draining = false;
    if (partition.needsRenumbering || (partition.epoch < epoch && partition.batches.isEmpty())) {
      renumberBatches(partition);
    }
    SimulatedBroker leader =
        partition.leader == null ? partition.topic.findLeader() : partition.leader;
    partition.leader = leader;
    Link link =
        linksByBroker.computeIfAbsent(
            leader,
            _ -> new Link(partition.topic.connectTo(leader, softwareName), new ArrayDeque<>()));
    for (int index = 0; link.requests().size() < MAX_IN_FLIGHT_COUNT; index++) {
      if (index == partition.batches.size() && !tryCreateBatch(partition)) {
        return;
      }
      Batch batch = partition.batches.get(index);
      if (batch.inFlight) {
        continue;
      }
      if (isJava && batch.attemptCount > 0 && index > 0) {
        return;
      }
      batch.inFlight = true;
      batch.attemptCount++;
      link.requests().add(new Request(partition, batch));
      link.connection()
          .sendRequest(partition.topic.createRequest(-1, encodeBatch(partition, batch)), 12);
    }
  }

  private boolean tryCreateBatch(Partition partition) {
    if (partition.unbatchedEntries.isEmpty()
        || partition.epoch < epoch
        || partition.batches.size() >= MAX_IN_FLIGHT_COUNT) {
      return false;
    }
    List<Entry> entries =
        partition.unbatchedEntries.subList(
            0, Math.min(MAX_BATCH_RECORD_COUNT, partition.unbatchedEntries.size()));
    partition.batches.add(new Batch(List.copyOf(entries), partition.nextSequence));
    partition.nextSequence += entries.size();
    entries.clear();
    return true;
  }

  private void renumberBatches(Partition partition) {
    partition.needsRenumbering = false;
    partition.epoch = epoch;
    partition.nextSequence = 0;
    if (!isJava) {
      partition.unbatchedEntries.addAll(
          0, partition.batches.stream().flatMap(batch -> batch.entries.stream()).toList());
      partition.batches.clear();
    }
    for (Batch batch : partition.batches) {
      batch.sequence = partition.nextSequence;
      partition.nextSequence += batch.entries.size();
    }
  }

  private void handleResponse(Request request, Errors error) {
    Partition partition = request.partition();
    Batch batch = request.batch();
    batch.inFlight = false;
    if (error == Errors.NONE || error == Errors.DUPLICATE_SEQUENCE_NUMBER) {
      completeBatch(partition, batch, Errors.NONE);
    } else if (error.exception() instanceof RetriableException) {
      partition.draining = true;
      partition.leader = null;
    } else if (error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER) {
      partition.draining = true;
      if (!partition.needsRenumbering && (!isJava || batch.equals(partition.batches.getFirst()))) {
        startEpoch(partition);
      }
    } else {
      failBatch(partition, batch, error);
    }
  }

  private void failBatch(Partition partition, Batch batch, Errors error) {
    completeBatch(partition, batch, error);
    startEpoch(partition);
  }

  private void startEpoch(Partition failed) {
    epoch++;
    partitions.forEach(
        partition -> partition.needsRenumbering |= !isJava || partition.equals(failed));
  }

  private void completeBatch(Partition partition, Batch batch, Errors result) {
    partition.batches.remove(batch);
    batch.entries.forEach(entry -> resultsByValue.put(entry.value(), result));
  }

  private static MemoryRecords encodeBatch(Partition partition, Batch batch) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE,
        1,
        (short) partition.epoch,
        batch.sequence,
        batch.entries.stream()
            .map(entry ->
                new SimpleRecord(entry.timestamp(), new byte[1], entry.value().getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new));
  }
}
