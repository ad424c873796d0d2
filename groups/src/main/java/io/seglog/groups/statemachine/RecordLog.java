package io.seglog.groups.statemachine;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.GroupStateRecords.Record;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.jspecify.annotations.Nullable;

/** The library's records of one group, compacted as in Kafka's log. Replaying them restores it. */
final class RecordLog {
  /** A classic member in a snapshot that leaves at once, which restarts an unfinished rebalance. */
  static final String PLACEHOLDER_MEMBER_ID = "rebalance-placeholder";

  private static final GroupCoordinatorRecordSerde SERDE = new GroupCoordinatorRecordSerde();

  private final Map<ApiMessage, CoordinatorRecord> recordsByKey = new LinkedHashMap<>();

  /** The records and tombstones since {@link #takeRecords}, compacted too. */
  private final Map<ApiMessage, CoordinatorRecord> changesByKey = new LinkedHashMap<>();

  static CoordinatorRecord decodeRecord(Record record) {
    return SERDE.deserialize(
        ByteBuffer.wrap(record.getKey().toByteArray()),
        ByteBuffer.wrap(record.getValue().toByteArray()));
  }

  void appendRecord(CoordinatorRecord record) {
    changesByKey.remove(record.key());
    changesByKey.put(record.key(), record);
    recordsByKey.remove(record.key());
    if (record.value() != null) {
      recordsByKey.put(record.key(), record);
    }
  }

  /**
   * The library writes a classic group only when a rebalance ends. This brings {@code value} up to
   * an unfinished one, in which the last assignment still holds. Members that have joined since own
   * nothing, and join again. Returns false if no member remains.
   */
  static boolean addRebalance(GroupMetadataValue value, int generation, Set<String> memberIds) {
    var members = new ArrayList<>(value.members());
    members.removeIf(member -> !memberIds.contains(member.memberId()));
    if (!members.isEmpty()) {
      members.add(
          members
              .getFirst()
              .duplicate()
              .setMemberId(PLACEHOLDER_MEMBER_ID)
              .setGroupInstanceId(null));
    }
    value
        .setMembers(members)
        .setGeneration(Math.max(generation, value.generation()))
        .setLeader(null);
    return !members.isEmpty();
  }

  Optional<CoordinatorRecord> findClassicRecord(String group) {
    return Optional.ofNullable(recordsByKey.get(new GroupMetadataKey().setGroup(group)));
  }

  Map<String, byte[]> collectAssignments(String group) {
    var assignmentsByMemberId = new HashMap<String, byte[]>();
    findClassicRecord(group).stream()
        .flatMap(record -> ((GroupMetadataValue) record.value().message()).members().stream())
        .forEach(member -> assignmentsByMemberId.put(member.memberId(), member.assignment()));
    return assignmentsByMemberId;
  }

  /** Returns the epochs by member id, which only a group of the consumer type has. */
  Map<String, Integer> collectMemberEpochs() {
    var epochsByMemberId = new HashMap<String, Integer>();
    for (CoordinatorRecord record : recordsByKey.values()) {
      if (record.key() instanceof ConsumerGroupCurrentMemberAssignmentKey key
          && record.value().message() instanceof ConsumerGroupCurrentMemberAssignmentValue value) {
        epochsByMemberId.put(key.memberId(), value.memberEpoch());
      }
    }
    return epochsByMemberId;
  }

  /** Replaying the result makes a group of the consumer type compute a new target assignment. */
  CoordinatorRecord createNextEpochRecord(String group) {
    CoordinatorRecord record =
        requireNonNull(recordsByKey.get(new ConsumerGroupMetadataKey().setGroupId(group)));
    var value = (ConsumerGroupMetadataValue) record.value().message();
    return GroupCoordinatorRecordHelpers.newConsumerGroupEpochRecord(
        group, value.epoch() + 1, value.metadataHash());
  }

  @Nullable String findLeader(String group) {
    CoordinatorRecord record = recordsByKey.get(new GroupMetadataKey().setGroup(group));
    return record == null ? null : ((GroupMetadataValue) record.value().message()).leader();
  }

  int getGeneration(String group) {
    CoordinatorRecord record = recordsByKey.get(new GroupMetadataKey().setGroup(group));
    return record == null ? 0 : ((GroupMetadataValue) record.value().message()).generation();
  }

  /** Returns the changes since the last call, or with {@code takesAll} all records. */
  List<Record> takeRecords(boolean takesAll) {
    List<Record> records =
        (takesAll ? recordsByKey : changesByKey)
            .values().stream().map(RecordLog::encodeRecord).toList();
    clearChanges();
    return records;
  }

  void clearChanges() {
    changesByKey.clear();
  }

  private static Record encodeRecord(CoordinatorRecord record) {
    var encoded = Record.newBuilder().setKey(ByteString.copyFrom(SERDE.serializeKey(record)));
    if (record.value() != null) {
      encoded.setValue(ByteString.copyFrom(SERDE.serializeValue(record)));
    }
    return encoded.build();
  }
}
