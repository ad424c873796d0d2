package io.seglog.simulation.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Builds Produce requests for a topic of one range, and records every value that it stores. */
public final class KafkaTopicProbe implements RecordHandler {
  public final List<String> storedValues = new ArrayList<>();

  private final ClusterFixture fixture;
  private final String topic;
  private long readEndOffset;

  public KafkaTopicProbe(ClusterFixture fixture, String topic) {
    this.fixture = fixture;
    this.topic = topic;
  }

  public void startReading() {
    new ConsumerCore(fixture.client, ConsumerConfig.DEFAULT, this)
        .assign(new TopicRange(topic, 0), StartPosition.ofOffset(0));
  }

  @Override
  public void onRecord(TopicRange range, RecordCursor record) {
    storedValues.add(new String(requireNonNull(record.copyValue()), UTF_8));
    readEndOffset = record.getOffset() + 1;
  }

  @Override
  public void onFailure(TopicRange range, Failure failure) {
    throw new AssertionError("reading " + range + " failed with " + failure);
  }

  void trimReadRecords() {
    fixture.<Long>requireSuccess(
        callback -> fixture.admin.trimRange(new TopicRange(topic, 0), readEndOffset, callback));
  }

  public Route lookUpRoute() {
    return fixture
        .<TopicInfo>requireSuccess(callback -> fixture.admin.lookupTopic(topic, callback))
        .getRoutes(0);
  }

  public SimulatedBroker findLeader() {
    return fixture.cluster.findBroker(lookUpRoute().getLeaderId()).orElseThrow();
  }

  public SimulatedKafkaClient connectTo(SimulatedBroker broker, String softwareName) {
    return new SimulatedKafkaClient(
        fixture.cluster, fixture.client.getEnvironment(), broker, softwareName);
  }

  public ProduceRequestData createRequest(int acks, MemoryRecords batch) {
    var request = new ProduceRequestData().setAcks((short) acks).setTimeoutMs(30_000);
    addBatch(request, batch);
    return request;
  }

  void addBatch(ProduceRequestData request, MemoryRecords batch) {
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(topic)
                .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));
  }

  /** KafkaJS writes 0 as the leader epoch and the producer epoch. */
  static MemoryRecords createKafkaJsBatch(long producerId, int sequence, SimpleRecord record) {
    return MemoryRecords.withIdempotentRecords(
        0,
        Compression.NONE,
        producerId,
        (short) 0,
        sequence,
        /* partitionLeaderEpoch= */ 0,
        record);
  }

  public static PartitionProduceResponse awaitResult(SimulatedKafkaClient connection) {
    return ((ProduceResponseData) connection.awaitResponse().orElseThrow())
        .responses()
        .iterator()
        .next()
        .partitionResponses()
        .getFirst();
  }
}
