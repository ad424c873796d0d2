package io.seglog.metadata.offsets;

import static io.seglog.metadata.TestOperations.assertFailure;
import static io.seglog.metadata.TestOperations.buildGroupKey;
import static io.seglog.metadata.TestOperations.buildOffset;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.MetadataCluster;
import io.seglog.metadata.TestBroker;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupOffsets;
import io.seglog.protocol.message.GroupTopic;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OffsetSessionTest {
  private static final int RETENTION_SECONDS = 40;
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final MetadataCluster cluster = new MetadataCluster(3, 1);
  private final GroupTopic key = buildGroupKey("g", cluster.createTopic("t", 2));
  private final TestBroker coordinator = cluster.listNonLeaders().getFirst();
  private final OffsetSession session = openSession(coordinator);
  private final List<Result<Empty>> results = new ArrayList<>();

  @Test
  void coalescesConcurrentCommitsAndSkipsUnchangedOffsets() {
    long commandCount = cluster.sumMetric("shard_commands");
    for (int offset = 0; offset < 1000; offset++) {
      session.commitOffsets(List.of(buildOffset(offset % 2, offset)), results::add);
    }
    cluster.runForSeconds(1);
    results.add(commitOffset(session, 998));

    assertThat(results).hasSize(1001).allMatch(Result::isSuccess);
    assertThat(cluster.sumMetric("shard_commands")).isEqualTo(commandCount + 1);
    assertThat(fetchOffsets()).containsExactly(buildOffset(0, 998), buildOffset(1, 999));
  }

  @Test
  void fencedSessionAcknowledgesNoCommitEvenIfUnchanged() {
    commitOffset(session, 5);
    commitOffset(openSession(cluster.getShardLeader()), 9);

    assertFailure(commitOffset(session, 5), ErrorCode.STALE_EPOCH);
    assertFailure(commitOffset(session, 6), ErrorCode.STALE_EPOCH);
    assertThat(fetchOffsets()).containsExactly(buildOffset(0, 9));
  }

  @Test
  void rewritesOldValueAfterCommitWithUnknownOutcome() {
    commitOffset(session, 5);
    cluster
        .simulator
        .getNetwork()
        .blockLink(
            cluster.getShardLeader().machine.getHostName(), coordinator.machine.getHostName());
    assertFailure(commitOffset(session, 6), ErrorCode.TIMEOUT);
    cluster.simulator.getNetwork().healPartitions();
    cluster.runForSeconds(4);
    assertThat(fetchOffsets()).containsExactly(buildOffset(0, 6));

    commitOffset(session, 5);

    assertThat(fetchOffsets()).containsExactly(buildOffset(0, 5));
  }

  @Test
  void invalidCommitDoesNotFailThoseCoalescedWithIt() {
    for (int rangeIndex : new int[] {0, 2, 1}) {
      session.commitOffsets(List.of(buildOffset(rangeIndex, 5)), results::add);
    }
    cluster.runForSeconds(1);

    assertThat(results).extracting(Result::isSuccess).containsExactly(true, false, true);
    assertThat(fetchOffsets()).hasSize(2);
  }

  @Test
  void offsetsExpireOnlyAfterSessionCloses() {
    commitOffset(session, 5);
    cluster.runForSeconds(2 * RETENTION_SECONDS);
    assertThat(fetchOffsets()).hasSize(1);

    session.close();
    cluster.runForSeconds(RETENTION_SECONDS + 2);

    assertThat(fetchOffsets()).isEmpty();
  }

  @Test
  void deletesAllOffsets() {
    commitOffset(session, 5);

    Result<Empty> result = cluster.simulator.awaitResult(session::deleteOffsets);

    assertThat(result.isSuccess()).isTrue();
    assertThat(fetchOffsets()).isEmpty();
  }

  private OffsetSession openSession(TestBroker broker) {
    Result<OffsetSession> result =
        cluster.simulator.awaitResult(callback ->
            OffsetSession.openSession(
                broker.environment,
                broker.router,
                AdvanceGroupEpoch.newBuilder()
                    .setKey(key)
                    .setRetentionMillis(RETENTION_SECONDS * 1000L)
                    .build(),
                TIMEOUT_NANOS,
                callback));
    return result.getValue();
  }

  private Result<Empty> commitOffset(OffsetSession writer, long offset) {
    return cluster.simulator.awaitResult(
        callback -> writer.commitOffsets(List.of(buildOffset(0, offset)), callback));
  }

  private List<CommittedOffset> fetchOffsets() {
    Result<List<CommittedOffset>> result =
        cluster
            .simulator
            .<Result<GroupOffsets>>awaitResult(session::fetchOffsets)
            .map(GroupOffsets::getOffsetsList);
    return result.getValue();
  }
}
