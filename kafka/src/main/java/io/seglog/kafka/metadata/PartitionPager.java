package io.seglog.kafka.metadata;

import io.seglog.kafka.cluster.MinorityRouting;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.metadata.admin.ShardMonitor;
import io.seglog.metadata.admin.TopicAdmin;
import io.seglog.runtime.loop.FanOut;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponsePartition;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponseTopic;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponseTopicCollection;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeTopicPartitionsRequest;

/** Serves DescribeTopicPartitions, which pages through partitions in order of topic name. */
record PartitionPager(TopicDescriber describer, TopicAdmin admin, PendingDescriptions pending) {
  private static final int MAX_PARTITION_COUNT = 2000;
  private static final int MAX_TOPIC_COUNT = 500;

  void describePage(KafkaCall<DescribeTopicPartitionsRequest> call) {
    DescribeTopicPartitionsRequestData request = call.getRequest().data();
    String firstName = request.cursor() == null ? "" : request.cursor().topicName();
    var names = new TreeSet<String>();
    request.topics().forEach(topic -> names.add(topic.name()));
    if (new MinorityRouting(describer.context()).tryRedirectCall(call, names)) {
      return;
    }
    if (!names.isEmpty()) {
      describeTopics(call, names.tailSet(firstName), List.of());
      return;
    }
    if (!firstName.isEmpty()) {
      names.add(firstName);
    }
    admin.listTopics(
        "",
        firstName,
        MAX_TOPIC_COUNT + 1,
        ShardMonitor.LOOKUP_TIMEOUT_NANOS,
        result -> {
          if (result.isSuccess()) {
            result.getValue().items().forEach(summary -> names.add(summary.getName()));
            describeTopics(call, names, result.getValue().unavailableShardIds());
          } else {
            call.closeConnection();
          }
        });
  }

  private void describeTopics(
      KafkaCall<DescribeTopicPartitionsRequest> call,
      SortedSet<String> names,
      List<Integer> unavailableShardIds) {
    FanOut.<TopicSelector, TopicLookup>collectValues(
        names.stream().limit(MAX_TOPIC_COUNT + 1).map(TopicSelector::ofName).toList(),
        (topic, done) ->
            describer.lookUpTopic(topic, lookup -> done.accept(pending.retainLookup(call, lookup))),
        lookups ->
            pending.scheduleResponse(
                call,
                lookups,
                () -> {
                  DescribeTopicPartitionsResponseData page =
                      createPage(call.getRequest().data(), lookups);
                  unavailableShardIds.forEach(
                      shardId -> page.topics().add(describeUnavailableShard(shardId)));
                  call.sendResponse(page);
                }));
  }

  private static DescribeTopicPartitionsResponseTopic describeUnavailableShard(int shardId) {
    return new DescribeTopicPartitionsResponseTopic()
        .setName(CatalogScan.formatUnavailableShard(shardId))
        .setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
  }

  private DescribeTopicPartitionsResponseData createPage(
      DescribeTopicPartitionsRequestData request, List<TopicLookup> lookups) {
    // Growing this collection would take cubic time for names with colliding hashes.
    var page =
        new DescribeTopicPartitionsResponseData()
            .setTopics(new DescribeTopicPartitionsResponseTopicCollection(lookups.size() + 1));
    int remainingCount = Math.clamp(request.responsePartitionLimit(), 1, MAX_PARTITION_COUNT);
    for (TopicLookup lookup : lookups) {
      MetadataResponseTopic topic = describer.describeResult(lookup.topic(), lookup.result());
      if (remainingCount == 0 || page.topics().size() == MAX_TOPIC_COUNT) {
        return setNextCursor(page, topic, 0);
      }
      int partitionCount = topic.partitions().size();
      boolean isResumed =
          request.cursor() != null && request.cursor().topicName().equals(topic.name());
      int startIndex =
          isResumed ? Math.clamp(request.cursor().partitionIndex(), 0, partitionCount) : 0;
      int endIndex = Math.min(partitionCount, startIndex + remainingCount);
      page.topics()
          .add(
              new DescribeTopicPartitionsResponseTopic()
                  .setName(topic.name())
                  .setTopicId(topic.topicId())
                  .setErrorCode(topic.errorCode())
                  .setPartitions(
                      topic.partitions().subList(startIndex, endIndex).stream()
                          .map(PartitionPager::convertPartition)
                          .toList()));
      if (endIndex < partitionCount) {
        return setNextCursor(page, topic, endIndex);
      }
      remainingCount -= endIndex - startIndex;
    }
    return page;
  }

  private static DescribeTopicPartitionsResponseData setNextCursor(
      DescribeTopicPartitionsResponseData page, MetadataResponseTopic topic, int partitionIndex) {
    return page.setNextCursor(
        new DescribeTopicPartitionsResponseData.Cursor()
            .setTopicName(topic.name())
            .setPartitionIndex(partitionIndex));
  }

  private static DescribeTopicPartitionsResponsePartition convertPartition(
      MetadataResponsePartition partition) {
    return new DescribeTopicPartitionsResponsePartition()
        .setPartitionIndex(partition.partitionIndex())
        .setLeaderId(partition.leaderId())
        .setLeaderEpoch(partition.leaderEpoch())
        .setReplicaNodes(partition.replicaNodes())
        .setIsrNodes(partition.isrNodes())
        .setOfflineReplicas(partition.offlineReplicas())
        .setEligibleLeaderReplicas(List.of())
        .setLastKnownElr(List.of());
  }
}
