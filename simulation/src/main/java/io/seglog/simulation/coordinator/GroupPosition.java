package io.seglog.simulation.coordinator;

import io.seglog.history.TransactionHistory;
import io.seglog.history.Violation;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** A group's offset for the only range of a topic. */
record GroupPosition(String groupId, String topic) {
  /** Each must return the offset of every commit that precedes it. */
  enum FetchMode {
    STABLE,
    /** Does not wait for an open transaction. */
    UNSTABLE,
    /** Names no topic, so the broker lists those of the group. */
    ALL_TOPICS
  }

  /** Checks the offset against the history, and then runs {@code callback}. */
  void fetchOffset(SimulatedCluster cluster, KafkaRoute route, FetchMode mode, Runnable callback) {
    TransactionHistory.PositionFetch fetch =
        cluster.getHistory().getTransactions().beginPositionFetch(toString());
    OffsetFetchRequestData request =
        TransactionRequests.createOffsetFetch(groupId, topic, mode == FetchMode.STABLE);
    route.callApi(
        mode == FetchMode.ALL_TOPICS ? request.setTopics(null) : request,
        7,
        this::readFetchError,
        response -> {
          if (readFetchError(response) == Errors.NONE) {
            fetch.recordResult(
                findPartition(response)
                    .map(OffsetFetchResponsePartition::committedOffset)
                    .orElse(TransactionHistory.NONE));
          } else {
            cluster
                .getHistory()
                .addViolation(
                    Violation.Kind.UNEXPECTED_FAILURE,
                    "a fetch of %s with mode=%s gets %s".formatted(this, mode, response));
          }
          callback.run();
        });
  }

  /** Deletes the offset, with any that is pending, and then runs {@code callback}. */
  void deleteOffset(KafkaRoute route, Runnable callback) {
    var request = new OffsetDeleteRequestData().setGroupId(groupId);
    request
        .topics()
        .add(
            new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                .setName(topic)
                .setPartitions(
                    List.of(new OffsetDeleteRequestData.OffsetDeleteRequestPartition())));
    route.callApi(request, 0, GroupPosition::readDeleteError, _ -> callback.run());
  }

  @Override
  public String toString() {
    return "group=" + groupId + " for " + topic;
  }

  private Optional<OffsetFetchResponsePartition> findPartition(ApiMessage response) {
    return ((OffsetFetchResponseData) response)
        .topics().stream()
            .filter(entry -> entry.name().equals(topic))
            .flatMap(entry -> entry.partitions().stream())
            .findFirst();
  }

  private Errors readFetchError(ApiMessage response) {
    short errorCode = ((OffsetFetchResponseData) response).errorCode();
    return Errors.forCode(
        errorCode != 0
            ? errorCode
            : findPartition(response)
                .map(OffsetFetchResponsePartition::errorCode)
                .orElse(errorCode));
  }

  private static Errors readDeleteError(ApiMessage response) {
    var data = (OffsetDeleteResponseData) response;
    return Errors.forCode(
        data.errorCode() != 0
            ? data.errorCode()
            : data.topics().iterator().next().partitions().iterator().next().errorCode());
  }
}
