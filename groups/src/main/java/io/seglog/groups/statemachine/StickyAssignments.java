package io.seglog.groups.statemachine;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolAssignment.TopicPartition;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/**
 * Rewrites a classic group's assignments for its conversion.
 *
 * <p>The sticky assignors of librdkafka and sarama put hints for the next leader in the user data
 * of an assignment. A converted group has no leader, but the library refuses to drop any user data.
 *
 * <p>librdkafka can encode a topic in several entries, with any assignor. The library would keep
 * only the last one, and give the other ranges a second owner.
 */
final class StickyAssignments {
  private static final Set<String> PROTOCOL_NAMES = Set.of("sticky", "cooperative-sticky");

  private StickyAssignments() {}

  /**
   * Returns a copy of a classic group's {@code record} without the hints and with one entry per
   * topic, if that differs from it.
   */
  static Optional<CoordinatorRecord> normalizeRecord(CoordinatorRecord record) {
    var original = (GroupMetadataValue) record.value().message();
    if (!original.protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE)
        || original.protocol() == null) {
      return Optional.empty();
    }
    GroupMetadataValue copy = original.duplicate();
    for (GroupMetadataValue.MemberMetadata member : copy.members()) {
      member.setAssignment(mergeTopicEntries(member.assignment()));
      if (PROTOCOL_NAMES.contains(original.protocol())) {
        member.setAssignment(removeUserData(member.assignment()));
      }
    }
    return copy.equals(original)
        ? Optional.empty()
        : Optional.of(
            CoordinatorRecord.record(
                record.key(), new ApiMessageAndVersion(copy, record.value().version())));
  }

  private static byte[] mergeTopicEntries(byte[] payload) {
    try {
      ConsumerProtocolAssignment assignment =
          ConsumerProtocol.deserializeConsumerProtocolAssignment(ByteBuffer.wrap(payload));
      var indexesByTopic = new LinkedHashMap<String, List<Integer>>();
      for (TopicPartition entry : assignment.assignedPartitions()) {
        indexesByTopic
            .computeIfAbsent(entry.topic(), _ -> new ArrayList<>())
            .addAll(entry.partitions());
      }
      if (indexesByTopic.size() == assignment.assignedPartitions().size()) {
        return payload;
      }
      var entries = new ConsumerProtocolAssignment.TopicPartitionCollection(indexesByTopic.size());
      indexesByTopic.forEach((topic, indexes) ->
          entries.add(new TopicPartition().setTopic(topic).setPartitions(indexes)));
      return Utils.toArray(
          ConsumerProtocol.serializeAssignment(
              assignment.setAssignedPartitions(entries),
              ConsumerProtocol.deserializeVersion(ByteBuffer.wrap(payload))));
    } catch (SchemaException e) {
      return payload; // As in removeUserData.
    }
  }

  private static byte[] removeUserData(byte[] payload) {
    try {
      ConsumerProtocolAssignment assignment =
          ConsumerProtocol.deserializeConsumerProtocolAssignment(ByteBuffer.wrap(payload));
      return assignment.userData() == null || !assignment.userData().hasRemaining()
          ? payload
          : Utils.toArray(
              ConsumerProtocol.serializeAssignment(
                  assignment.setUserData(null),
                  ConsumerProtocol.deserializeVersion(ByteBuffer.wrap(payload))));
    } catch (SchemaException e) {
      return payload; // The conversion accepts it if it is empty, and otherwise reports it.
    }
  }
}
