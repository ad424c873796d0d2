package io.seglog.simulation.coordinator;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** The identity and sequences of a transactional producer, and the requests that it would send. */
class TransactionRequests {
  static final String DEFAULT_GROUP = "group";

  final String id;
  final String groupId;
  final boolean usesVersion2;
  long producerId = -1;
  short epoch = -1;

  private final Map<String, Integer> sequencesByTopic = new HashMap<>();

  TransactionRequests(String id, String groupId, boolean usesVersion2) {
    this.id = id;
    this.groupId = groupId;
    this.usesVersion2 = usesVersion2;
  }

  ApiMessage createInitRequest(int timeoutMillis) {
    return new InitProducerIdRequestData()
        .setTransactionalId(id)
        .setTransactionTimeoutMs(timeoutMillis)
        .setProducerId(producerId)
        .setProducerEpoch(epoch);
  }

  ApiMessage createAddPartitionRequest(String topic) {
    var request =
        new AddPartitionsToTxnRequestData()
            .setV3AndBelowTransactionalId(id)
            .setV3AndBelowProducerId(producerId)
            .setV3AndBelowProducerEpoch(epoch);
    request
        .v3AndBelowTopics()
        .add(
            new AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic()
                .setName(topic)
                .setPartitions(List.of(0)));
    return request;
  }

  ApiMessage createProduceRequest(String topic, String value) {
    int sequence = sequencesByTopic.getOrDefault(topic, 0);
    MemoryRecords records =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE,
            producerId,
            epoch,
            sequence,
            new SimpleRecord(
                1,
                value.split("=", 2)[0].getBytes(StandardCharsets.UTF_8),
                value.getBytes(StandardCharsets.UTF_8)));
    var request =
        new ProduceRequestData().setTransactionalId(id).setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(topic)
                .setPartitionData(
                    List.of(new ProduceRequestData.PartitionProduceData().setRecords(records))));
    return request;
  }

  int getProduceVersion() {
    return usesVersion2 ? 12 : 11;
  }

  void advanceSequence(String topic) {
    sequencesByTopic.merge(topic, 1, Integer::sum);
  }

  ApiMessage createAddGroupRequest() {
    return new AddOffsetsToTxnRequestData()
        .setTransactionalId(id)
        .setProducerId(producerId)
        .setProducerEpoch(epoch)
        .setGroupId(groupId);
  }

  ApiMessage createOffsetRequest(String topic, long offset) {
    return new TxnOffsetCommitRequestData()
        .setTransactionalId(id)
        .setProducerId(producerId)
        .setProducerEpoch(epoch)
        .setGroupId(groupId)
        .setTopics(
            List.of(
                new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
                    .setName(topic)
                    .setPartitions(
                        List.of(
                            new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition()
                                .setCommittedOffset(offset)))));
  }

  ApiMessage createEndRequest(boolean commits) {
    return new EndTxnRequestData()
        .setTransactionalId(id)
        .setProducerId(producerId)
        .setProducerEpoch(epoch)
        .setCommitted(commits);
  }

  /** Returns the version of TxnOffsetCommit and EndTxn. */
  int getEndVersion() {
    return usesVersion2 ? 5 : 3;
  }

  void setIdentity(long newProducerId, short newEpoch) {
    producerId = newProducerId;
    epoch = newEpoch;
    sequencesByTopic.clear();
  }

  static OffsetFetchRequestData createOffsetFetch(
      String groupId, String topic, boolean requiresStable) {
    return new OffsetFetchRequestData()
        .setGroupId(groupId)
        .setRequireStable(requiresStable)
        .setTopics(
            List.of(
                new OffsetFetchRequestData.OffsetFetchRequestTopic()
                    .setName(topic)
                    .setPartitionIndexes(List.of(0))));
  }

  static ProduceResponseData.PartitionProduceResponse getPartitionResponse(
      ProduceResponseData data) {
    return data.responses().iterator().next().partitionResponses().getFirst();
  }

  static Errors readError(ApiMessage response) {
    return Errors.forCode(
        switch (response) {
          case InitProducerIdResponseData data -> data.errorCode();
          case EndTxnResponseData data -> data.errorCode();
          case AddOffsetsToTxnResponseData data -> data.errorCode();
          case AddPartitionsToTxnResponseData data ->
              data.resultsByTopicV3AndBelow()
                  .iterator()
                  .next()
                  .resultsByPartition()
                  .iterator()
                  .next()
                  .partitionErrorCode();
          case TxnOffsetCommitResponseData data ->
              data.topics().getFirst().partitions().getFirst().errorCode();
          case ProduceResponseData data -> getPartitionResponse(data).errorCode();
          default ->
              throw new IllegalArgumentException("response=" + response + " is not a producer's");
        });
  }
}
