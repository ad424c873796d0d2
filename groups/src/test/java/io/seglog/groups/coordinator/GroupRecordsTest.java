package io.seglog.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.GroupHeader;
import io.seglog.protocol.message.GroupStateRecords.Record;
import io.seglog.protocol.message.MemberSnapshot;
import io.seglog.protocol.message.StoredTopic;
import io.seglog.protocol.message.TopicSummary;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupRecordsTest {
  private static final GroupHeader HEADER =
      GroupHeader.newBuilder().setVersion(GroupRecords.VERSION).build();
  private static final MemberSnapshot MEMBER = MemberSnapshot.newBuilder().setMemberId("m").build();
  private static final StoredTopic TOPIC =
      StoredTopic.newBuilder().setSummary(TopicSummary.newBuilder().setName("m")).build();
  private static final Record LIBRARY_RECORD =
      Record.newBuilder().setKey(ByteString.copyFromUtf8("m")).setValue(ByteString.EMPTY).build();

  private final GroupRecords successor = new GroupRecords();

  @Test
  void decodesEachKindOfRecord() {
    assertThat(successor.decodeRecords(encodeGroup(HEADER)))
        .contains(
            new GroupRecords.Content(
                HEADER, List.of(TOPIC), List.of(MEMBER), List.of(LIBRARY_RECORD)));
  }

  @Test
  void omitsStoredValuesAndDeletesOnlyStoredKeys() {
    assertThat(successor.decodeRecords(encodeGroup(HEADER))).isPresent();
    successor.setMember("m", MEMBER);
    successor.setMember("unknown", null);
    successor.setTopics(List.of(TOPIC));
    assertThat(successor.takeChanges()).isEmpty();

    successor.setMember("m", null);
    successor.setTopics(List.of());
    assertThat(successor.takeChanges()).hasSize(2).noneMatch(Record::hasValue);
  }

  @Test
  void decodesNothingOfOtherVersionOrMalformedRecord() {
    Record malformed = Record.newBuilder().setKey(ByteString.copyFromUtf8("\n\n")).build();

    assertThat(successor.decodeRecords(encodeGroup(HEADER.toBuilder().setVersion(2).build())))
        .isEmpty();
    assertThat(successor.decodeRecords(List.of(malformed))).isEmpty();
  }

  private static List<Record> encodeGroup(GroupHeader header) {
    var records = new GroupRecords();
    records.setHeader(header);
    records.setMember("m", MEMBER);
    records.setTopics(List.of(TOPIC));
    records.addLibraryRecord(LIBRARY_RECORD);
    return records.takeChanges();
  }
}
