package io.seglog.kafka.connection;

import java.nio.ByteBuffer;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.ArrayOf;
import org.apache.kafka.common.protocol.types.Field;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.requests.OffsetCommitRequest;

/** OffsetCommit version 1, the default of old sarama releases. Kafka's classes begin at 2. */
final class LegacyOffsetCommit {
  static final short VERSION = 1;

  private static final Schema PARTITION_SCHEMA =
      new Schema(
          new Field("partition_index", Type.INT32),
          new Field("committed_offset", Type.INT64),
          new Field("commit_timestamp", Type.INT64),
          new Field("committed_metadata", Type.NULLABLE_STRING));
  private static final Schema TOPIC_SCHEMA =
      new Schema(
          new Field("name", Type.STRING), new Field("partitions", new ArrayOf(PARTITION_SCHEMA)));
  static final Schema SCHEMA =
      new Schema(
          new Field("group_id", Type.STRING),
          new Field("generation_id", Type.INT32),
          new Field("member_id", Type.STRING),
          new Field("topics", new ArrayOf(TOPIC_SCHEMA)));

  private LegacyOffsetCommit() {}

  static boolean matchesRequest(ApiKeys key, short version) {
    return key == ApiKeys.OFFSET_COMMIT && version == VERSION;
  }

  /** Returns the request as version 2, which has the same response and no commit timestamps. */
  static OffsetCommitRequest decodeRequest(RequestReader reader) {
    Struct body = SCHEMA.read(ByteBuffer.wrap(reader.readArray(reader.remaining())));
    var request =
        new OffsetCommitRequestData()
            .setGroupId((String) body.get("group_id"))
            .setGenerationIdOrMemberEpoch((int) body.get("generation_id"))
            .setMemberId((String) body.get("member_id"));
    for (Object topic : (Object[]) body.get("topics")) {
      request.topics().add(convertTopic((Struct) topic));
    }
    return new OffsetCommitRequest(request, (short) 2);
  }

  private static OffsetCommitRequestTopic convertTopic(Struct fields) {
    var topic = new OffsetCommitRequestTopic().setName((String) fields.get("name"));
    for (Object partition : (Object[]) fields.get("partitions")) {
      topic.partitions().add(convertPartition((Struct) partition));
    }
    return topic;
  }

  private static OffsetCommitRequestPartition convertPartition(Struct fields) {
    return new OffsetCommitRequestPartition()
        .setPartitionIndex((int) fields.get("partition_index"))
        .setCommittedOffset((long) fields.get("committed_offset"))
        .setCommittedMetadata((String) fields.get("committed_metadata"));
  }
}
