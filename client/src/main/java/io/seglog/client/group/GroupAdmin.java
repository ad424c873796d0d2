package io.seglog.client.group;

import com.google.protobuf.MessageLite;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.ClientLoop;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupDescription;
import io.seglog.protocol.message.GroupFetchRequest;
import io.seglog.protocol.message.GroupListing;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.GroupOffsetsResponse;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Administers the consumer groups of native and Kafka clients. Threading and retries are as in
 * {@link io.seglog.client.admin.Admin}.
 */
public final class GroupAdmin {
  private final ClientLoop loop;

  /** Use {@code SeglogClient.getGroupAdmin}. */
  public GroupAdmin(ClientLoop loop) {
    this.loop = loop;
  }

  /**
   * Lists the groups with members or committed offsets, even if some shards or brokers are down.
   */
  public CompletableFuture<GroupListing> listGroups() {
    return callMethod(GroupMethods.LIST_GROUPS, Empty.getDefaultInstance(), Result::ofValue);
  }

  /** Returns the members and the lag of each range, or fails with {@code UNKNOWN_GROUP}. */
  public CompletableFuture<GroupDescription> describeGroup(String group) {
    return callMethod(
        GroupMethods.DESCRIBE_GROUP,
        GroupName.newBuilder().setGroup(group).build(),
        Result::ofValue);
  }

  /** Deletes a group's offsets, or fails with {@code GROUP_NOT_EMPTY} or {@code UNKNOWN_GROUP}. */
  public CompletableFuture<Empty> deleteGroup(String group) {
    return loop.submitOperation(
        callback -> new GroupDeletion(loop.getContext(), group, callback).startAttempt());
  }

  /** Returns the committed offsets in one topic, reflecting every commit acknowledged before. */
  public CompletableFuture<Map<TopicRange, Long>> fetchOffsets(String group, String topic) {
    return fetchOffsetsResponse(group, topic).thenApply(GroupOffsetMessages::readOffsets);
  }

  CompletableFuture<GroupOffsetsResponse> fetchOffsetsResponse(String group, String topic) {
    var request = GroupFetchRequest.newBuilder().setGroup(group).addTopics(topic).build();
    return callMethod(GroupMethods.FETCH_OFFSETS, request, GroupOffsetMessages::checkTopics);
  }

  /** Sets the offsets at which a group resumes, or fails with {@code GROUP_NOT_EMPTY}. */
  public CompletableFuture<Empty> resetOffsets(String group, Map<TopicRange, Long> offsets) {
    GroupCommitRequest request = GroupOffsetMessages.createCommit(group, offsets).build();
    return loop.submitOperation(
        callback -> new OffsetReset(loop.getContext(), request, callback).startAttempt());
  }

  /**
   * Commits {@code offsets} in the ranges that have no committed offset, also while the group has
   * members. A range in which a member is known to have started earlier gets that start instead.
   */
  public CompletableFuture<Empty> initializeOffsets(String group, Map<TopicRange, Long> offsets) {
    GroupCommitRequest.Builder request = GroupOffsetMessages.createCommit(group, offsets);
    request
        .getTopicsBuilderList()
        .forEach(topic -> topic.addAllInitialOffsets(topic.getOffsetsList()).clearOffsets());
    return callMethod(
            GroupMethods.COMMIT_OFFSETS, request.build(), GroupOffsetMessages::checkTopics)
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callMethod(
      RpcMethod<Q, R> method, Q request, Function<R, Result<R>> responseCheck) {
    return loop.submitOperation(callback -> {
      ClientContext context = loop.getContext();
      context
          .getControlClient()
          .call(method, request, context.getConfig().timeout().toNanos(), responseCheck, callback);
    });
  }
}
