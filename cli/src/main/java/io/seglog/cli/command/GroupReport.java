package io.seglog.cli.command;

import io.seglog.cli.output.Tables;
import io.seglog.protocol.message.GroupDescription;
import io.seglog.protocol.message.GroupMember;
import io.seglog.protocol.message.GroupSummary;
import io.seglog.protocol.message.RangeLag;
import io.seglog.protocol.message.TopicAssignment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code seglog group describe}. {@code totalLag} sums the ranges whose lag is known.
 */
record GroupReport(
    String group,
    String state,
    String type,
    int coordinator,
    long totalLag,
    List<MemberRow> members,
    List<RangeRow> ranges) {
  record MemberRow(String memberId, String clientId, String host, int rangeCount) {}

  record RangeRow(
      String topic,
      int range,
      @Nullable Long committedOffset,
      @Nullable Long endOffset,
      @Nullable Long lag,
      @Nullable String memberId) {}

  static GroupReport fromDescription(GroupDescription description) {
    GroupSummary summary = description.getSummary();
    return new GroupReport(
        summary.getGroup(),
        summary.getState(),
        summary.getType(),
        description.getCoordinatorId(),
        description.getRangesList().stream().mapToLong(RangeLag::getLag).sum(),
        description.getMembersList().stream().map(GroupReport::createMemberRow).toList(),
        description.getRangesList().stream().map(GroupReport::createRangeRow).toList());
  }

  String formatText() {
    var text =
        new StringBuilder(
            "Group %s: %s, type %s, coordinator %d, total lag %d"
                .formatted(group, state, type, coordinator, totalLag));
    for (List<? extends Record> rows : List.of(members, ranges)) {
      if (!rows.isEmpty()) {
        text.append("\n\n").append(Tables.formatTable(rows));
      }
    }
    return text.toString();
  }

  private static MemberRow createMemberRow(GroupMember member) {
    return new MemberRow(
        member.getMemberId(),
        member.getClientId(),
        member.getClientHost(),
        member.getAssignmentList().stream().mapToInt(TopicAssignment::getRangeIndexesCount).sum());
  }

  private static RangeRow createRangeRow(RangeLag range) {
    return new RangeRow(
        range.getTopic(),
        range.getRangeIndex(),
        range.hasCommittedOffset() ? range.getCommittedOffset() : null,
        range.hasEndOffset() ? range.getEndOffset() : null,
        range.hasLag() ? range.getLag() : null,
        range.getMemberId().isEmpty() ? null : range.getMemberId());
  }
}
