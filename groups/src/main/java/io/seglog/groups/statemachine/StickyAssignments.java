package io.seglog.groups.statemachine;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/**
 * The sticky assignors of librdkafka and sarama put hints for the next leader in the user data of
 * an assignment. A converted group has no leader, but the library refuses to drop any user data.
 */
final class StickyAssignments {
  private static final Set<String> PROTOCOL_NAMES = Set.of("sticky", "cooperative-sticky");

  private StickyAssignments() {}

  /** Returns a copy of a classic group's {@code record} without the hints, if it has any. */
  static Optional<CoordinatorRecord> removeUserData(CoordinatorRecord record) {
    var original = (GroupMetadataValue) record.value().message();
    if (!original.protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE)
        || original.protocol() == null
        || !PROTOCOL_NAMES.contains(original.protocol())) {
      return Optional.empty();
    }
    GroupMetadataValue copy = original.duplicate();
    copy.members().forEach(member -> member.setAssignment(removeUserData(member.assignment())));
    return copy.equals(original)
        ? Optional.empty()
        : Optional.of(
            CoordinatorRecord.record(
                record.key(), new ApiMessageAndVersion(copy, record.value().version())));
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
