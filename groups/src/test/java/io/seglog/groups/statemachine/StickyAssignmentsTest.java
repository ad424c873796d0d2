package io.seglog.groups.statemachine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolAssignment.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StickyAssignmentsTest {

  private static final short ASSIGNMENT_VERSION = 1;

  @ParameterizedTest
  @CsvSource({
    "consumer, sticky, 1, true, true, false",
    "consumer, cooperative-sticky, 2, true, true, false",
    "consumer, sticky, 1, false, false, false",
    "consumer, range, 2, true, true, true",
    "consumer, range, 1, true, false, true",
    "connect, sticky, 2, true, false, true"
  })
  void mergesEntriesAndRemovesStickyHints(
      String protocolType,
      String protocol,
      int entryCount,
      boolean hasUserData,
      boolean isChanged,
      boolean keepsUserData) {
    CoordinatorRecord record =
        createRecord(protocolType, protocol, encodeAssignment(entryCount, hasUserData));

    assertThat(StickyAssignments.normalizeRecord(record))
        .isEqualTo(
            isChanged
                ? Optional.of(
                    createRecord(protocolType, protocol, encodeAssignment(1, keepsUserData)))
                : Optional.empty());
    assertThat(record)
        .isEqualTo(createRecord(protocolType, protocol, encodeAssignment(entryCount, hasUserData)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void keepsTruncatedAssignment(int sizeBytes) {
    byte[] assignment = Arrays.copyOf(encodeAssignment(2, true), sizeBytes);

    assertThat(StickyAssignments.normalizeRecord(createRecord("consumer", "sticky", assignment)))
        .isEmpty();
  }

  /** Encodes ranges 0 and 1 of one topic in {@code entryCount} entries, which is 1 or 2. */
  private static byte[] encodeAssignment(int entryCount, boolean hasUserData) {
    var assignment =
        new ConsumerProtocolAssignment()
            .setUserData(hasUserData ? ByteBuffer.wrap(new byte[] {1}) : null);
    for (List<Integer> indexes :
        entryCount == 1 ? List.of(List.of(0, 1)) : List.of(List.of(0), List.of(1))) {
      assignment
          .assignedPartitions()
          .add(new TopicPartition().setTopic("orders").setPartitions(indexes));
    }
    return Utils.toArray(ConsumerProtocol.serializeAssignment(assignment, ASSIGNMENT_VERSION));
  }

  private static CoordinatorRecord createRecord(
      String protocolType, String protocol, byte[] assignment) {
    var value =
        new GroupMetadataValue()
            .setProtocolType(protocolType)
            .setProtocol(protocol)
            .setMembers(List.of(new GroupMetadataValue.MemberMetadata().setAssignment(assignment)));
    return CoordinatorRecord.record(
        new GroupMetadataKey().setGroup("billing"), new ApiMessageAndVersion(value, (short) 3));
  }
}
