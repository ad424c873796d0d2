package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommittingMember;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.RangeStart;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.runtime.EventLoop;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Tells the coordinator where a member starts a partition without an offset, if the member's
 * library {@linkplain ClientProfile#listsEndOnlyToReset reveals that}. A later member that lists
 * the same end gets the stored one, and one with {@code earliest} does not. Confined to the
 * connection's loop.
 */
public final class StartRecorder {
  /** The partitions for which the last OffsetFetch had no offset. */
  private record UnresolvedTopic(
      TopicKey topicId, BitSet indexes, Map<Integer, Long> storedEndsByIndex) {}

  private record Fetch(
      String group,
      String memberId,
      Map<String, UnresolvedTopic> topicsByName,
      GroupService groups,
      EventLoop loop) {}

  private @Nullable Fetch lastFetch;

  private StartRecorder() {}

  public static StartRecorder getRecorder(KafkaConnection connection) {
    return connection.getState(StartRecorder.class, _ -> new StartRecorder());
  }

  /**
   * Puts the stored ends into {@code responses}. Runs {@code callback} once the coordinator has the
   * others, or cannot be reached.
   */
  public void recordEnds(
      ListOffsetsRequest request, List<ListOffsetsTopicResponse> responses, Runnable callback) {
    Fetch fetch = lastFetch;
    if (fetch == null) {
      callback.run();
      return;
    }
    var commit =
        GroupCommitRequest.newBuilder()
            .setGroup(fetch.group())
            .setMember(CommittingMember.newBuilder().setMemberId(fetch.memberId()));
    for (int index = 0; index < responses.size(); index++) {
      UnresolvedTopic topic = fetch.topicsByName().get(responses.get(index).name());
      if (topic != null) {
        TopicOffsets ends = selectEnds(topic, request.topics().get(index), responses.get(index));
        if (ends.getStartsCount() > 0) {
          commit.addTopics(ends);
        }
      }
    }
    if (commit.getTopicsCount() == 0) {
      callback.run();
    } else {
      sendEnds(fetch.groups(), commit.build(), fetch.loop().bindCallback(_ -> callback.run()));
    }
  }

  /** The result may be called on any loop. */
  OffsetFetchHandler.Listener createFetchListener(
      KafkaCall<?> call,
      Map<String, String> memberIdsByGroup,
      GroupService groups,
      EventLoop connectionLoop) {
    ClientProfile profile = call.getConnection().getProfile();
    boolean revealsStart = profile.usesGateway() && profile.listsEndOnlyToReset();
    return (group, partitionsByTopic, offsets) -> {
      // An admin client also lists ends after it has fetched a group's offsets, but is no member.
      String memberId = memberIdsByGroup.get(group);
      if (revealsStart && memberId != null) {
        var fetch =
            new Fetch(
                group,
                memberId,
                findUnresolvedTopics(partitionsByTopic, offsets),
                groups,
                connectionLoop);
        connectionLoop.execute(() -> lastFetch = fetch.topicsByName().isEmpty() ? null : fetch);
      }
    };
  }

  private static Map<String, UnresolvedTopic> findUnresolvedTopics(
      Map<String, Set<Integer>> partitionsByTopic, GroupOffsetsResponse offsets) {
    var topicsByName = new HashMap<String, UnresolvedTopic>();
    for (TopicOffsets topic : offsets.getTopicsList()) {
      var indexes = new BitSet();
      partitionsByTopic.getOrDefault(topic.getTopic(), Set.of()).stream()
          .filter(index -> index >= 0 && index < topic.getRangeCount())
          .forEach(indexes::set);
      topic.getOffsetsList().stream()
          .filter(offset -> offset.getOffset() >= 0)
          .forEach(offset -> indexes.clear(offset.getRangeIndex()));
      if (!indexes.isEmpty()) {
        topicsByName.put(
            topic.getTopic(),
            new UnresolvedTopic(
                topic.getTopicId(),
                indexes,
                topic.getStartsList().stream()
                    .collect(Collectors.toMap(RangeStart::getRangeIndex, RangeStart::getOffset))));
      }
    }
    return topicsByName;
  }

  /** The response has one partition for each of the request, in the same order. */
  private static TopicOffsets selectEnds(
      UnresolvedTopic topic, ListOffsetsTopic request, ListOffsetsTopicResponse response) {
    var ends = TopicOffsets.newBuilder().setTopic(request.name()).setTopicId(topic.topicId());
    for (int position = 0; position < response.partitions().size(); position++) {
      ListOffsetsPartitionResponse found = response.partitions().get(position);
      int index = found.partitionIndex();
      if (found.errorCode() != Errors.NONE.code() || index < 0) {
        continue;
      }
      if (request.partitions().get(position).timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP) {
        // KafkaJS lists a partition once per fetcher, and may use any of the results.
        Long storedEnd = topic.storedEndsByIndex().get(index);
        if (storedEnd != null) {
          found.setOffset(Math.min(storedEnd, found.offset()));
        } else if (topic.indexes().get(index)) {
          ends.addStartsBuilder().setRangeIndex(index).setOffset(found.offset());
        }
      }
      topic.indexes().clear(index);
    }
    return ends.build();
  }

  /** A coordinator that has the request keeps the starts until their shard has stored them. */
  private static void sendEnds(
      GroupService groups,
      GroupCommitRequest commit,
      Consumer<Result<GroupOffsetsResponse>> callback) {
    groups
        .getEventLoop()
        .execute(() ->
            new CoordinatorRetries<GroupOffsetsResponse>(
                    groups,
                    done -> groups.commitOffsets(commit, done),
                    result ->
                        result.isFailure()
                            && Failures.isRetryable(result.getFailure())
                            && !result.hasErrorCode(ErrorCode.TIMEOUT))
                .sendRequest(callback));
  }
}
