package io.seglog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.CommitOffsets;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.CreateTopic;
import io.seglog.protocol.message.DeleteTopic;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GetRange;
import io.seglog.protocol.message.GroupEpoch;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.Seal;
import io.seglog.protocol.message.SealAndOpen;
import io.seglog.protocol.message.TrimRange;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the operations that the tests submit. */
public final class TestOperations {
  private TestOperations() {}

  /** Parses {@code key=value}, or a bare {@code key} for an absent value. */
  public static List<ConfigEntry> parseConfig(String... entries) {
    return Arrays.stream(entries)
        .map(entry -> entry.split("=", 2))
        .map(parts ->
            (parts.length == 1
                    ? ConfigEntry.newBuilder()
                    : ConfigEntry.newBuilder().setValue(parts[1]))
                .setKey(parts[0])
                .build())
        .toList();
  }

  public static Operation buildCreate(
      String name, TopicId topicId, int rangeCount, long issuedAtMillis, String... config) {
    var create =
        CreateTopic.newBuilder()
            .setName(name)
            .setTopicId(topicId.toKey())
            .setRangeCount(rangeCount)
            .setIssuedAtMillis(issuedAtMillis)
            .addAllConfigOverrides(parseConfig(config));
    return Operation.newBuilder().setCreateTopic(create).build();
  }

  public static Operation buildDelete(TopicId topicId, long requestId) {
    return Operation.newBuilder()
        .setDeleteTopic(
            DeleteTopic.newBuilder().setTopicId(topicId.toKey()).setRequestId(requestId))
        .build();
  }

  public static Operation buildAlter(
      TopicId topicId, long requestId, int rangeCount, String... config) {
    var alter =
        AlterTopic.newBuilder()
            .setTopicId(topicId.toKey())
            .setRequestId(requestId)
            .setRangeCount(rangeCount)
            .addAllConfigChanges(parseConfig(config));
    return Operation.newBuilder().setAlterTopic(alter).build();
  }

  public static Operation buildGetRange(RangeId rangeId) {
    return Operation.newBuilder()
        .setGetRange(GetRange.newBuilder().setRange(rangeId.toKey()))
        .build();
  }

  public static Operation buildTrim(RangeId rangeId, long startOffset) {
    return Operation.newBuilder()
        .setTrimRange(TrimRange.newBuilder().setRange(rangeId.toKey()).setStartOffset(startOffset))
        .build();
  }

  /** A seal of 100 bytes whose maximum timestamp equals its end offset. */
  public static Seal buildSeal(long endOffset) {
    return Seal.newBuilder()
        .setEndOffset(endOffset)
        .setSizeBytes(100)
        .setMaxTimestamp(endOffset)
        .setCompleteReplicaMask(0b011)
        .build();
  }

  public static Operation buildSealAndOpen(
      RangeId rangeId, int expectedEpoch, @Nullable Seal seal, List<BrokerIdentity> successor) {
    var request =
        SealAndOpen.newBuilder()
            .setRange(rangeId.toKey())
            .setExpectedEpoch(expectedEpoch)
            .addAllSuccessorReplicas(successor);
    if (seal != null) {
      request.setSeal(seal);
    }
    return Operation.newBuilder().setSealAndOpen(request).build();
  }

  public static GroupTopic buildGroupKey(String group, TopicId topicId) {
    return GroupTopic.newBuilder().setGroup(group).setTopicId(topicId.toKey()).build();
  }

  public static CommittedOffset buildOffset(int rangeIndex, long offset) {
    return CommittedOffset.newBuilder().setRangeIndex(rangeIndex).setOffset(offset).build();
  }

  public static Operation buildAdvance(GroupTopic key, long requestId, long retentionMillis) {
    var advance =
        AdvanceGroupEpoch.newBuilder()
            .setKey(key)
            .setRequestId(requestId)
            .setRetentionMillis(retentionMillis);
    return Operation.newBuilder().setAdvanceGroupEpoch(advance).build();
  }

  public static Operation buildCommit(
      GroupTopic key, long epoch, long sequence, CommittedOffset... offsets) {
    var commit =
        CommitOffsets.newBuilder()
            .setWriter(GroupEpoch.newBuilder().setKey(key).setEpoch(epoch))
            .setSequence(sequence)
            .addAllOffsets(List.of(offsets));
    return Operation.newBuilder().setCommitOffsets(commit).build();
  }

  public static Operation buildFetch(GroupTopic key) {
    return Operation.newBuilder().setFetchOffsets(key).build();
  }

  public static void assertFailure(Result<?> result, ErrorCode expectedCode) {
    assertThat(result)
        .matches(actual -> actual.hasErrorCode(expectedCode), "fails with " + expectedCode);
  }
}
