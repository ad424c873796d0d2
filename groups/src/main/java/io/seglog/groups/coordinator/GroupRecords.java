package io.seglog.groups.coordinator;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.seglog.protocol.message.GroupHeader;
import io.seglog.protocol.message.GroupRecordKey;
import io.seglog.protocol.message.GroupStateRecords.Record;
import io.seglog.protocol.message.MemberSnapshot;
import io.seglog.protocol.message.StoredTopic;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Encodes the parts of a group as records, and omits those that have not changed. */
final class GroupRecords {
  static final int VERSION = 1;

  /** {@code libraryRecords} have the keys of Kafka's library. */
  record Content(
      GroupHeader header,
      List<StoredTopic> topics,
      List<MemberSnapshot> members,
      List<Record> libraryRecords) {}

  /** The stored values, except for the library's, which reports its own changes. */
  private final Map<GroupRecordKey, ByteString> valuesByKey = new LinkedHashMap<>();

  private final List<Record> changes = new ArrayList<>();

  /**
   * Takes {@code records} as stored. Returns nothing if they are malformed or of another version.
   */
  Optional<Content> decodeRecords(List<Record> records) {
    try {
      return Optional.of(parseRecords(records))
          .filter(content -> content.header().getVersion() == VERSION);
    } catch (InvalidProtocolBufferException _) {
      return Optional.empty();
    }
  }

  private Content parseRecords(List<Record> records) throws InvalidProtocolBufferException {
    GroupHeader header = GroupHeader.getDefaultInstance();
    var topics = new ArrayList<StoredTopic>();
    var members = new ArrayList<MemberSnapshot>();
    var libraryRecords = new ArrayList<Record>();
    for (Record record : records) {
      GroupRecordKey key = GroupRecordKey.parseFrom(record.getKey());
      switch (key.getKindCase()) {
        case KIND_NOT_SET -> header = GroupHeader.parseFrom(record.getValue());
        case TOPIC -> topics.add(StoredTopic.parseFrom(record.getValue()));
        case MEMBER_ID -> members.add(MemberSnapshot.parseFrom(record.getValue()));
        case LIBRARY_KEY ->
            libraryRecords.add(record.toBuilder().setKey(key.getLibraryKey()).build());
      }
      if (!key.hasLibraryKey()) {
        valuesByKey.put(key, record.getValue());
      }
    }
    return new Content(header, topics, members, libraryRecords);
  }

  /** Makes each later value count as changed. */
  void clearValues() {
    valuesByKey.clear();
  }

  boolean hasChanges() {
    return !changes.isEmpty();
  }

  void setHeader(GroupHeader header) {
    setValue(GroupRecordKey.getDefaultInstance(), header);
  }

  /** {@code snapshot} is null for a member that has departed. */
  void setMember(String memberId, @Nullable MemberSnapshot snapshot) {
    setValue(GroupRecordKey.newBuilder().setMemberId(memberId).build(), snapshot);
  }

  /** Removes all other topics. */
  void setTopics(List<StoredTopic> topics) {
    var topicsByKey = new LinkedHashMap<GroupRecordKey, @Nullable StoredTopic>();
    valuesByKey.keySet().stream()
        .filter(GroupRecordKey::hasTopic)
        .forEach(key -> topicsByKey.put(key, null));
    for (StoredTopic topic : topics) {
      topicsByKey.put(
          GroupRecordKey.newBuilder().setTopic(topic.getSummary().getName()).build(), topic);
    }
    topicsByKey.forEach(this::setValue);
  }

  void addLibraryRecord(Record record) {
    var key = GroupRecordKey.newBuilder().setLibraryKey(record.getKey()).build();
    changes.add(record.toBuilder().setKey(key.toByteString()).build());
  }

  List<Record> takeChanges() {
    List<Record> taken = List.copyOf(changes);
    changes.clear();
    return taken;
  }

  private void setValue(GroupRecordKey key, @Nullable MessageLite message) {
    Record.Builder record = Record.newBuilder().setKey(key.toByteString());
    boolean hasChanged;
    if (message == null) {
      hasChanged = valuesByKey.remove(key) != null;
    } else {
      record.setValue(message.toByteString());
      hasChanged = !record.getValue().equals(valuesByKey.put(key, record.getValue()));
    }
    if (hasChanged) {
      changes.add(record.build());
    }
  }
}
