package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.ClientContext;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupDescription;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.Hello;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A late copy of a native deletion or reset undoes nothing that followed its call. */
class DelayedNativeDeletionTest {
  private static final String TOPIC = "clicks";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final GroupName NAME = GroupName.newBuilder().setGroup(GroupCluster.GROUP).build();

  private final GroupCluster cluster = new GroupCluster(3);

  @BeforeEach
  void commitOffset() {
    cluster.createTopic(TOPIC, 1);
    cluster.sendCommit(null, TOPIC, 1);
  }

  @Test
  void refusesDeletionWhoseSendTimePrecedesCommit() {
    var sendTimeRequest = GroupCommitRequest.newBuilder().setGroup(GroupCluster.GROUP).build();
    GroupName deletion =
        NAME.toBuilder()
            .setSendTime(
                cluster
                    .callMethod(GroupMethods.COMMIT_OFFSETS, sendTimeRequest)
                    .getValue()
                    .getSendTime())
            .build();
    assertThat(cluster.callMethod(GroupMethods.DELETE_GROUP, deletion).isSuccess()).isTrue();
    cluster.sendCommit(null, TOPIC, 2);

    assertThat(cluster.callMethod(GroupMethods.DELETE_GROUP, deletion))
        .matches(result -> result.hasErrorCode(ErrorCode.STALE_EPOCH));
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(2L);
  }

  @Test
  void refusesDeletionWithoutSendTimeWhoseConnectionPrecedesCommit() {
    var rpc =
        new RpcNode(
            cluster.brokers.addClient(TIMEOUT).getEnvironment(), Hello.getDefaultInstance());
    Endpoint endpoint =
        Endpoint.ofControlLoop(
            cluster.getCoordinator().findInstance().orElseThrow().context().info());
    cluster.<GroupDescription>awaitValue(callback ->
        rpc.call(endpoint, GroupMethods.DESCRIBE_GROUP, NAME, TIMEOUT.toNanos(), callback));
    cluster.sendCommit(null, TOPIC, 2);

    cluster.simulator.<Result<Empty>>awaitResult(callback ->
        rpc.call(endpoint, GroupMethods.DELETE_GROUP, NAME, TIMEOUT.toNanos(), callback));

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(2L);
  }

  @Test
  void refusesCopyOfResetInRecreatedTopic() {
    var reset = GroupCommitRequest.newBuilder().setGroup(GroupCluster.GROUP);
    reset.setSendTime(
        cluster.callMethod(GroupMethods.COMMIT_OFFSETS, reset.build()).getValue().getSendTime());
    reset.addTopicsBuilder().setTopic(TOPIC).addOffsetsBuilder().setOffset(100);
    assertThat(
            GroupCluster.findError(cluster.callMethod(GroupMethods.COMMIT_OFFSETS, reset.build())))
        .isEmpty();
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
    cluster.createTopic(TOPIC, 1);

    cluster.callMethod(GroupMethods.COMMIT_OFFSETS, reset.build());

    assertThat(cluster.fetchOffsets(TOPIC)).isEmpty();
  }

  @Test
  void reportsUnknownOutcomeAfterLostResponse() {
    ClientContext client = cluster.brokers.addClient(TIMEOUT);
    var attemptCount = new AtomicInteger();

    Result<Empty> result =
        cluster.simulator.awaitResult(callback ->
            client
                .getControlClient()
                .call(
                    GroupMethods.DELETE_GROUP,
                    NAME,
                    TIMEOUT.toNanos(),
                    response ->
                        attemptCount.getAndIncrement() == 0
                            ? Result.ofFailure(ErrorCode.OUTCOME_UNKNOWN, "the response is lost")
                            : Result.ofValue(response),
                    callback));

    assertThat(result).matches(outcome -> outcome.hasErrorCode(ErrorCode.TIMEOUT));
  }
}
