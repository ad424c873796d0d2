package io.seglog.kafka.metadata;

import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.kafka.admin.TopicCreator;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.membership.Member;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.security.AuditLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;

/** Describes one topic from a linearizable lookup. */
record TopicDescriber(
    AdapterContext context,
    TopicDirectory directory,
    TopicCreator creator,
    FailoverPoller failovers,
    ReplicaLister replicas) {
  private static final Route UNKNOWN_ROUTE =
      Route.newBuilder().setLeaderId(MetadataResponse.NO_LEADER_ID).build();

  TopicDescriber(
      AdapterContext context,
      TopicDirectory directory,
      TopicCreator creator,
      FailoverPoller failovers) {
    this(context, directory, creator, failovers, new ReplicaLister(context.getMembership()));
  }

  /** Reports never inline. */
  void lookUpTopic(TopicSelector topic, Consumer<TopicLookup> callback) {
    failovers.lookUpLeaders(
        directory, topic, result -> callback.accept(new TopicLookup(topic, result)));
  }

  MetadataResponseTopic describeResult(TopicSelector topic, Result<TopicInfo> result) {
    return result.isSuccess()
        ? describeRoutes(result.getValue())
        : describeError(topic, KafkaErrors.toLookupError(result.getFailure(), topic));
  }

  void lookUpOrCreateTopic(TopicSelector topic, AuditLog audit, Consumer<TopicLookup> callback) {
    lookUpTopic(
        topic,
        lookup -> {
          if (lookup.getError() == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
            creator.createDefaultTopic(topic.name(), audit, () -> lookUpTopic(topic, callback));
          } else {
            callback.accept(lookup);
          }
        });
  }

  static MetadataResponseTopic describeError(TopicSelector topic, Errors error) {
    return new MetadataResponseTopic()
        .setName(topic.findName())
        .setTopicId(topic.id())
        .setErrorCode(error.code());
  }

  MetadataResponseTopic describeRoutes(TopicInfo topic) {
    return describePartitions(topic, this::describeRoute);
  }

  /** As {@link #describeRoutes}, but with empty replica lists. */
  MetadataResponseTopic describeLeaders(TopicInfo topic) {
    return describePartitions(topic, this::describeLeader);
  }

  /** Describes each partition as offline, with an unknown leader epoch. */
  static MetadataResponseTopic describeWithoutLeaders(TopicSummary topic) {
    return describePartitions(createWithoutLeaders(topic), _ -> createOfflinePartition());
  }

  static TopicInfo createWithoutLeaders(TopicSummary topic) {
    return TopicInfo.newBuilder()
        .setName(topic.getName())
        .setTopicId(topic.getTopicId())
        .addAllRoutes(Collections.nCopies(topic.getRangeCount(), UNKNOWN_ROUTE))
        .build();
  }

  private static MetadataResponsePartition createOfflinePartition() {
    return removeLeader(new MetadataResponsePartition());
  }

  /** The replica lists stay, so the first replica still is the range's leader. */
  static void assignGateway(MetadataResponseTopic topic, int gatewayId) {
    topic.partitions().forEach(partition -> assignGateway(partition, gatewayId));
  }

  static void assignGateway(MetadataResponsePartition partition, int gatewayId) {
    partition.setLeaderId(gatewayId).setErrorCode(Errors.NONE.code());
  }

  private static MetadataResponsePartition removeLeader(MetadataResponsePartition partition) {
    return partition
        .setLeaderId(MetadataResponse.NO_LEADER_ID)
        .setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
  }

  private static MetadataResponseTopic describePartitions(
      TopicInfo topic, Function<Route, MetadataResponsePartition> routeDescriber) {
    var partitions = new ArrayList<MetadataResponsePartition>(topic.getRoutesCount());
    for (Route route : topic.getRoutesList()) {
      partitions.add(routeDescriber.apply(route).setPartitionIndex(partitions.size()));
    }
    return new MetadataResponseTopic()
        .setName(topic.getName())
        .setTopicId(TopicUuids.toUuid(topic.getTopicId()))
        .setPartitions(partitions);
  }

  private MetadataResponsePartition describeRoute(Route route) {
    if (route.getLeaderId() == UNKNOWN_ROUTE.getLeaderId()) {
      return createOfflinePartition();
    }
    List<Integer> replicaIds = replicas.listReplicaIds(route);
    MetadataResponsePartition partition = describeLeader(route).setReplicaNodes(replicaIds);
    for (Integer brokerId : replicaIds) {
      if (isOffline(brokerId)) {
        partition.offlineReplicas().add(brokerId);
      } else if (replicas.isInSync(route, brokerId)) {
        partition.isrNodes().add(brokerId);
      }
    }
    return partition;
  }

  private boolean isOffline(int brokerId) {
    Member member = context.getMembership().findMember(brokerId);
    return member == null || member.isDead();
  }

  private MetadataResponsePartition describeLeader(Route route) {
    var partition =
        new MetadataResponsePartition()
            .setLeaderId(route.getLeaderId())
            .setLeaderEpoch(route.getEpoch());
    return isOffline(route.getLeaderId()) ? removeLeader(partition) : partition;
  }
}
