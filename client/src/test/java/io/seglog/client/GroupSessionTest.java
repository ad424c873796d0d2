package io.seglog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.client.group.GroupSession;
import io.seglog.protocol.Failures;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupHeartbeatResponse;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.TopicAssignment;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.runtime.rpc.RpcNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupSessionTest {
  /** An unavailable shard outlasts one request, so the session itself must remember the outcome. */
  @ParameterizedTest
  @CsvSource({
    "OUTCOME_UNKNOWN, UNKNOWN_MEMBER, true",
    "OUTCOME_UNKNOWN, REBALANCE_IN_PROGRESS, true",
    "OUTCOME_UNKNOWN, SHARD_UNAVAILABLE, true",
    "NOT_COORDINATOR, UNKNOWN_MEMBER, false"
  })
  void reportsUnknownOutcomeOnlyIfAnyAttemptHadOne(
      ErrorCode firstError, ErrorCode laterError, boolean expectedUnknown) throws IOException {
    var cluster = new ScriptedCluster(1);
    var nextError = new AtomicReference<>(firstError);
    var heartbeat =
        GroupHeartbeatResponse.newBuilder()
            .setEpoch(1)
            .setHeartbeatIntervalMillis(1000)
            .setSessionTimeoutMillis(30_000)
            .addAssignment(
                TopicAssignment.newBuilder().setTopic(ScriptedCluster.TOPIC).addRangeIndexes(0))
            .build();
    for (RpcNode rpc : cluster.rpcNodes) {
      rpc.registerMethod(
          GroupMethods.HEARTBEAT, call -> call.sendResult(Result.ofValue(heartbeat)));
      rpc.registerMethod(
          GroupMethods.COMMIT_OFFSETS,
          call -> {
            var topic =
                TopicOffsets.newBuilder()
                    .setFailure(Failures.create(nextError.getAndSet(laterError), "scripted"));
            call.sendResult(
                Result.ofValue(GroupOffsetsResponse.newBuilder().addTopics(topic).build()));
          });
    }
    var assignments = new ArrayList<Result<GroupSession.Assignment>>();
    var session =
        new GroupSession(
            cluster.client,
            GroupConsumerConfig.of("group", List.of(ScriptedCluster.TOPIC)),
            () -> true,
            assignments::add);
    cluster.simulator.runFor(Duration.ofSeconds(1));

    Result<GroupOffsetsResponse> result =
        cluster.simulator.awaitResult(done ->
            session.commitOffsets(
                assignments.getLast().getValue(),
                Map.of(new TopicRange(ScriptedCluster.TOPIC, 0), 1L),
                Duration.ofSeconds(10).toNanos(),
                done));

    assertThat(Failures.isOutcomeUnknown(result.getFailure())).isEqualTo(expectedUnknown);
  }
}
