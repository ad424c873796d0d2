package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.groups.statemachine.GroupErrors;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupFetchRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.RangeStart;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.runtime.limits.MemoryBudget;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * OffsetFetch.
 *
 * @param memberIdsByGroup the member that uses the connection, if one does
 */
record OffsetFetchHandler(
    GroupService groups,
    ClientProfile profile,
    MemoryBudget.Reservation reservation,
    Map<String, String> memberIdsByGroup,
    Listener listener) {
  interface Listener {
    /**
     * The starts that the client gets are among the offsets, and those only for {@code latest}
     * remain.
     */
    void onFetch(
        String group, Map<String, Set<Integer>> partitionsByTopic, GroupOffsetsResponse offsets);
  }

  /** A partition of the response, while it is built and encoded. */
  private static final int HEAP_BYTES_PER_PARTITION = 128;

  /** The reservation of a request's entry covers this much. */
  private static final int MAX_UNCOUNTED_GROUP_BYTES = 512;

  /** The first version whose clients know {@code UNSTABLE_OFFSET_COMMIT}. */
  private static final int FIRST_VERSION_WITH_UNSTABLE_OFFSETS = 7;

  /** Makes librdkafka query the offset again. With -1, it would apply {@code auto.offset.reset}. */
  private static final long LIBRDKAFKA_STORED_OFFSET = -1000;

  void fetchOffsets(OffsetFetchRequest request, Consumer<Result<ApiMessage>> callback) {
    GroupBatches.<OffsetFetchRequestGroup, OffsetFetchResponseGroup>collectResponses(
        groups,
        mergeEntries(request.groups()),
        (group, done) -> fetchGroup(group, request, done),
        responses -> new OffsetFetchResponse.Builder(responses).build(request.version()).data(),
        callback);
  }

  /** Returns one entry per group, because each entry reads all offsets of its topics. */
  private static List<OffsetFetchRequestGroup> mergeEntries(List<OffsetFetchRequestGroup> entries) {
    var entriesByGroup = new LinkedHashMap<String, OffsetFetchRequestGroup>();
    for (OffsetFetchRequestGroup entry : entries) {
      OffsetFetchRequestGroup merged =
          entriesByGroup.computeIfAbsent(
              entry.groupId(),
              name -> new OffsetFetchRequestGroup().setGroupId(name).setTopics(new ArrayList<>()));
      if (entry.topics() == null) {
        merged.setTopics(null);
      } else if (merged.topics() != null) {
        merged.topics().addAll(entry.topics());
      }
    }
    return List.copyOf(entriesByGroup.values());
  }

  /** Counts the offsets of a group until the response is sent, or fails the group retryably. */
  private Result<GroupOffsetsResponse> reserveMemory(GroupOffsetsResponse offsets) {
    long heapBytes =
        2L * offsets.getSerializedSize()
            + HEAP_BYTES_PER_PARTITION
                * offsets.getTopicsList().stream().mapToLong(TopicOffsets::getOffsetsCount).sum();
    return heapBytes <= MAX_UNCOUNTED_GROUP_BYTES || reservation.tryGrow(heapBytes)
        ? Result.ofValue(offsets)
        : Result.ofFailure(ErrorCode.OVERLOADED, "request.memory.bytes is exhausted");
  }

  private void fetchGroup(
      OffsetFetchRequestGroup group,
      OffsetFetchRequest request,
      Consumer<OffsetFetchResponseGroup> callback) {
    short version = request.version();
    // Null selects all topics, and an empty list none.
    var partitionsByTopic = new LinkedHashMap<String, Set<Integer>>();
    if (group.topics() != null) {
      group
          .topics()
          .forEach(topic ->
              partitionsByTopic
                  .computeIfAbsent(topic.name(), _ -> new LinkedHashSet<>())
                  .addAll(topic.partitionIndexes()));
      if (partitionsByTopic.isEmpty()) {
        callback.accept(new OffsetFetchResponseGroup().setGroupId(group.groupId()));
        return;
      }
    }
    readOffsets(
        group.groupId(),
        partitionsByTopic,
        result -> {
          boolean failsByPartition =
              profile.retriesOffsetFetchByPartition()
                  && version >= FIRST_VERSION_WITH_UNSTABLE_OFFSETS
                  && !partitionsByTopic.isEmpty();
          Result<OffsetFetchResponseGroup> response =
              (failsByPartition ? spreadFailure(result, partitionsByTopic.keySet()) : result)
                  .flatMap(offsets ->
                      createGroupResponse(
                          offsets, partitionsByTopic, failsByPartition, request.requireStable()));
          callback.accept(
              response.isSuccess()
                  ? response.getValue().setGroupId(group.groupId())
                  : OffsetFetchResponse.groupError(
                      group, toGroupError(response.getFailure()), version));
        });
  }

  /** Java consumers before 2.2 fetch the offsets of the empty group id if they have no group. */
  private void readOffsets(
      String group,
      Map<String, Set<Integer>> partitionsByTopic,
      Consumer<Result<GroupOffsetsResponse>> callback) {
    if (group.isEmpty()) {
      var response = GroupOffsetsResponse.newBuilder();
      partitionsByTopic.keySet().forEach(name -> response.addTopicsBuilder().setTopic(name));
      callback.accept(reserveMemory(response.build()));
    } else {
      groups.fetchOffsets(
          GroupFetchRequest.newBuilder()
              .setGroup(group)
              .setMemberId(memberIdsByGroup.getOrDefault(group, ""))
              .addAllTopics(partitionsByTopic.keySet())
              .build(),
          result -> {
            Result<GroupOffsetsResponse> offsets =
                result
                    .map(stored -> addStarts(stored, partitionsByTopic))
                    .flatMap(this::reserveMemory);
            if (offsets.isSuccess()) {
              listener.onFetch(group, partitionsByTopic, offsets.getValue());
            }
            callback.accept(offsets);
          });
    }
  }

  /**
   * Gives each requested partition without an offset its lowest start that is for Kafka members.
   */
  private static GroupOffsetsResponse addStarts(
      GroupOffsetsResponse offsets, Map<String, Set<Integer>> partitionsByTopic) {
    GroupOffsetsResponse.Builder response = offsets.toBuilder();
    for (TopicOffsets.Builder topic : response.getTopicsBuilderList()) {
      Set<Integer> requestedIndexes = partitionsByTopic.getOrDefault(topic.getTopic(), Set.of());
      var startsByIndex = new TreeMap<Integer, Long>();
      var listedEnds = new ArrayList<RangeStart>();
      for (RangeStart start : topic.getStartsList()) {
        if (start.getIsOnlyForLatest()) {
          listedEnds.add(start);
        } else if (start.getSource() != RangeStart.Source.NATIVE_LATEST
            && requestedIndexes.contains(start.getRangeIndex())) {
          startsByIndex.merge(start.getRangeIndex(), start.getOffset(), Math::min);
        }
      }
      // Only a range without an offset, or with a negative one, has a start. The later entry
      // applies.
      startsByIndex.forEach((index, offset) ->
          topic.addOffsets(CommittedOffset.newBuilder().setRangeIndex(index).setOffset(offset)));
      topic.clearStarts().addAllStarts(listedEnds);
    }
    return response.build();
  }

  /** Any broker can forward the retry, and librdkafka makes none after {@code NOT_COORDINATOR}. */
  private static Errors toGroupError(Failure failure) {
    return Failures.isRetryable(failure)
        ? Errors.COORDINATOR_LOAD_IN_PROGRESS
        : GroupErrors.toKafkaError(failure);
  }

  /** Turns the failure of a request into one of each topic. */
  private static Result<GroupOffsetsResponse> spreadFailure(
      Result<GroupOffsetsResponse> result, Set<String> topicNames) {
    if (result.isSuccess()) {
      return result;
    }
    var response = GroupOffsetsResponse.newBuilder();
    topicNames.forEach(
        name -> response.addTopicsBuilder().setTopic(name).setFailure(result.getFailure()));
    return Result.ofValue(response.build());
  }

  /**
   * An unavailable shard fails the whole group: clients retry that, whereas some read a failed
   * partition as "no committed offset" and reset it. librdkafka needs {@code failsByPartition}: if
   * its assignment has changed meanwhile, it never asks again after a group's error. An unknown
   * topic has no offsets, as in Kafka.
   */
  private static Result<OffsetFetchResponseGroup> createGroupResponse(
      GroupOffsetsResponse offsets,
      Map<String, Set<Integer>> partitionsByTopic,
      boolean failsByPartition,
      boolean requiresStable) {
    var response = new OffsetFetchResponseGroup();
    for (TopicOffsets topic : offsets.getTopicsList()) {
      boolean isFailed =
          topic.hasFailure()
              && GroupErrors.toKafkaError(topic.getFailure()) != Errors.UNKNOWN_TOPIC_OR_PARTITION;
      if (isFailed && !(failsByPartition && Failures.isRetryable(topic.getFailure()))) {
        return Result.ofFailure(topic.getFailure());
      }
      var offsetsByIndex = new TreeMap<Integer, CommittedOffset>();
      topic.getOffsetsList().forEach(offset -> offsetsByIndex.put(offset.getRangeIndex(), offset));
      Set<Integer> unstableIndexes =
          requiresStable ? Set.copyOf(topic.getPendingRangeIndexesList()) : Set.of();
      var storedIndexes = new TreeSet<>(offsetsByIndex.keySet());
      storedIndexes.addAll(unstableIndexes);
      response
          .topics()
          .add(
              new OffsetFetchResponseTopics()
                  .setName(topic.getTopic())
                  .setPartitions(
                      partitionsByTopic.getOrDefault(topic.getTopic(), storedIndexes).stream()
                          .map(index ->
                              isFailed || unstableIndexes.contains(index)
                                  ? createUnstablePartition(index, failsByPartition)
                                  : createPartition(index, offsetsByIndex.get(index)))
                          .toList()));
    }
    return Result.ofValue(response);
  }

  private static OffsetFetchResponsePartitions createUnstablePartition(
      int index, boolean isLibrdkafka) {
    return new OffsetFetchResponsePartitions()
        .setPartitionIndex(index)
        .setCommittedOffset(
            isLibrdkafka ? LIBRDKAFKA_STORED_OFFSET : OffsetFetchResponse.INVALID_OFFSET)
        .setErrorCode(Errors.UNSTABLE_OFFSET_COMMIT.code());
  }

  private static OffsetFetchResponsePartitions createPartition(
      int index, @Nullable CommittedOffset offset) {
    var partition =
        new OffsetFetchResponsePartitions()
            .setPartitionIndex(index)
            .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET);
    if (offset != null) {
      partition.setCommittedOffset(offset.getOffset()).setMetadata(offset.getMetadata());
      if (offset.hasLeaderEpoch()) {
        partition.setCommittedLeaderEpoch(offset.getLeaderEpoch());
      }
    }
    return partition;
  }
}
