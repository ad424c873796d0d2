package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommittingMember;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.runtime.EventLoop;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.jspecify.annotations.Nullable;

/**
 * Tells the coordinator where a member starts a partition without an offset, if the member's
 * library {@linkplain io.seglog.kafka.connection.ClientProfile#listsEndOnlyToReset reveals that}.
 * Confined to the connection's loop.
 */
public final class StartRecorder {
  private record Member(String group, String memberId) {}

  /** The partitions for which the last OffsetFetch had no offset. */
  private record UnresolvedTopic(TopicKey topicId, BitSet indexes) {}

  private record Fetch(
      Member member,
      Map<String, UnresolvedTopic> topicsByName,
      GroupService groups,
      EventLoop loop) {}

  private @Nullable Member member;
  private @Nullable Fetch lastFetch;

  private StartRecorder() {}

  public static StartRecorder getRecorder(KafkaConnection connection) {
    return connection.getState(StartRecorder.class, _ -> new StartRecorder());
  }

  /** Runs {@code callback} once the coordinator has the starts, or cannot be reached. */
  public void recordEnds(
      ListOffsetsRequest request, List<ListOffsetsTopicResponse> responses, Runnable callback) {
    Fetch fetch = lastFetch;
    if (fetch == null) {
      callback.run();
      return;
    }
    var commit =
        GroupCommitRequest.newBuilder()
            .setGroup(fetch.member().group())
            .setMember(CommittingMember.newBuilder().setMemberId(fetch.member().memberId()));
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

  /** An admin client also lists ends after it has fetched a group's offsets, but is no member. */
  void recordMember(KafkaCall<?> call) {
    if (call.getConnection().getProfile().usesGateway()) {
      if (call.getRequest() instanceof SyncGroupRequest sync) {
        member = new Member(sync.data().groupId(), sync.data().memberId());
      } else if (call.getRequest() instanceof HeartbeatRequest heartbeat) {
        member = new Member(heartbeat.data().groupId(), heartbeat.data().memberId());
      }
    }
  }

  /** The result may be called on any loop. */
  OffsetFetchHandler.Listener createFetchListener(
      KafkaCall<?> call, GroupService groups, EventLoop connectionLoop) {
    Member sender = call.getConnection().getProfile().listsEndOnlyToReset() ? member : null;
    return (group, partitionsByTopic, offsets) -> {
      if (sender != null && sender.group().equals(group)) {
        var fetch =
            new Fetch(
                sender, findUnresolvedTopics(partitionsByTopic, offsets), groups, connectionLoop);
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
        topicsByName.put(topic.getTopic(), new UnresolvedTopic(topic.getTopicId(), indexes));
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
      if (found.errorCode() == Errors.NONE.code()
          && found.partitionIndex() >= 0
          && topic.indexes().get(found.partitionIndex())) {
        topic.indexes().clear(found.partitionIndex());
        if (request.partitions().get(position).timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP) {
          ends.addStartsBuilder().setRangeIndex(found.partitionIndex()).setOffset(found.offset());
        }
      }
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
