package io.seglog.kafka.admin;

import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.membership.Member;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.loop.FanOut;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignablePartitionResponse;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignableTopicResponse;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData.TopicPartitions;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.ElectLeadersResponseData.PartitionResult;
import org.apache.kafka.common.message.ElectLeadersResponseData.ReplicaElectionResult;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterPartitionReassignmentsRequest;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.ElectLeadersRequest;
import org.apache.kafka.common.requests.ListPartitionReassignmentsRequest;

/**
 * Serves the APIs for elections and reassignments, and changes nothing. Brokers place each segment
 * themselves, and a partition's leader is always its first replica.
 */
public record PlacementHandler(AdminOperations operations) {
  private static final ApiError NO_ELECTION_NEEDED = new ApiError(Errors.ELECTION_NOT_NEEDED);
  private static final ApiError NO_REASSIGNMENT = new ApiError(Errors.NO_REASSIGNMENT_IN_PROGRESS);
  private static final ApiError ASSIGNMENT_REFUSED =
      new ApiError(
          Errors.INVALID_REPLICA_ASSIGNMENT,
          "brokers place segments themselves; use seglog broker drain or decommission");

  /** The results of one topic's partitions. */
  private interface PartitionErrors {
    /** Returns the error of an unknown partition, or else the one for its leader's broker id. */
    ApiError getError(int partitionIndex, IntFunction<ApiError> errorForLeader);
  }

  public void registerApis(ApiRegistry registry) {
    registry.registerApi(ApiKeys.ELECT_LEADERS, 2, ElectLeadersRequest.class, this::electLeaders);
    registry.registerApi(
        ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
        1,
        AlterPartitionReassignmentsRequest.class,
        this::refuseReassignments);
    registry.registerApi(
        ApiKeys.LIST_PARTITION_REASSIGNMENTS,
        0,
        ListPartitionReassignmentsRequest.class,
        call ->
            call.sendResponse(new ListPartitionReassignmentsResponseData().setErrorMessage(null)));
  }

  /** The response to a request for all partitions omits those that need no election. */
  private void electLeaders(KafkaCall<ElectLeadersRequest> call) {
    ElectLeadersRequestData request = call.getRequest().data();
    boolean isUnclean = request.electionType() == ElectionType.UNCLEAN.value;
    if (!isUnclean && request.electionType() != ElectionType.PREFERRED.value) {
      call.sendError(
          Errors.INVALID_REQUEST.exception(
              "electionType=" + request.electionType() + " must be 0 or 1"));
      return;
    }
    if (isUnclean && request.topicPartitions() == null) {
      call.sendError(
          Errors.INVALID_REQUEST.exception(
              "use seglog cluster status to find the ranges without a leader"));
      return;
    }
    FanOut.<TopicPartitions, ReplicaElectionResult>collectValues(
        request.topicPartitions() == null ? List.of() : List.copyOf(request.topicPartitions()),
        (topic, done) ->
            lookUpPartitions(
                topic.topic(), errors -> done.accept(describeElections(topic, errors, isUnclean))),
        results ->
            call.sendResponse(new ElectLeadersResponseData().setReplicaElectionResults(results)));
  }

  private ReplicaElectionResult describeElections(
      TopicPartitions topic, PartitionErrors errors, boolean isUnclean) {
    var result = new ReplicaElectionResult().setTopic(topic.topic());
    for (int index : topic.partitions()) {
      ApiError error = errors.getError(index, leaderId -> describeElection(leaderId, isUnclean));
      result
          .partitionResult()
          .add(
              new PartitionResult()
                  .setPartitionId(index)
                  .setErrorCode(error.error().code())
                  .setErrorMessage(error.message()));
    }
    return result;
  }

  private ApiError describeElection(int leaderId, boolean isUnclean) {
    Member leader = operations.context().getMembership().findMember(leaderId);
    return leader != null && !leader.isDead()
        ? NO_ELECTION_NEEDED
        : new ApiError(
            isUnclean
                ? Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE
                : Errors.PREFERRED_LEADER_NOT_AVAILABLE,
            "broker " + leaderId + " is down, and is not yet replaced; see seglog cluster status");
  }

  private void refuseReassignments(KafkaCall<AlterPartitionReassignmentsRequest> call) {
    FanOut.<ReassignableTopic, ReassignableTopicResponse>collectValues(
        call.getRequest().data().topics(),
        (topic, done) ->
            lookUpPartitions(topic.name(), errors -> done.accept(describeRefusals(topic, errors))),
        results ->
            call.sendResponse(
                new AlterPartitionReassignmentsResponseData()
                    .setAllowReplicationFactorChange(
                        call.getRequest().data().allowReplicationFactorChange())
                    .setErrorMessage(null)
                    .setResponses(results)));
  }

  private static ReassignableTopicResponse describeRefusals(
      ReassignableTopic topic, PartitionErrors errors) {
    var result = new ReassignableTopicResponse().setName(topic.name());
    for (var partition : topic.partitions()) {
      ApiError error =
          errors.getError(
              partition.partitionIndex(),
              _ -> partition.replicas() == null ? NO_REASSIGNMENT : ASSIGNMENT_REFUSED);
      result
          .partitions()
          .add(
              new ReassignablePartitionResponse()
                  .setPartitionIndex(partition.partitionIndex())
                  .setErrorCode(error.error().code())
                  .setErrorMessage(error.message()));
    }
    return result;
  }

  private void lookUpPartitions(String topicName, Consumer<PartitionErrors> callback) {
    var topic = TopicSelector.ofName(topicName);
    operations
        .directory()
        .lookUpTopic(
            topic,
            (Result<TopicInfo> lookup) ->
                callback.accept((index, errorForLeader) -> {
                  if (lookup.isFailure()) {
                    return KafkaErrors.toAdminError(lookup, topic);
                  }
                  return index >= 0 && index < lookup.getValue().getRoutesCount()
                      ? errorForLeader.apply(lookup.getValue().getRoutes(index).getLeaderId())
                      : new ApiError(Errors.UNKNOWN_TOPIC_OR_PARTITION);
                }));
  }
}
