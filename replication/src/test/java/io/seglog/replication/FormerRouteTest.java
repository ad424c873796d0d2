package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Broker 0 has an outdated former route, and its shard answers later than that route does. */
final class FormerRouteTest {
  private final TestCluster cluster = new TestCluster(6);
  private final TestBroker formerLeader = cluster.getBroker(0);
  private final RangeId rangeId = cluster.createRange();

  @BeforeEach
  void moveRangeAway() {
    formerLeader.awaitAppend(rangeId, createBatch(0));
    rollRange(new RollTarget(4, List.of()));
    cluster.getBroker(4).awaitAppend(rangeId, createBatch(1));
    rollRange(new RollTarget(4, List.of(2, 3)));
    assertThat(cluster.listReplicaIds(rangeId)).containsExactly(4, 2, 3);
  }

  @Test
  void reportsDeletedTopicAfterOneShardRead() {
    cluster.getShard().deleteTopic(rangeId.getTopicId());

    assertThat(appendAfterShardRead().getCode()).isEqualTo(ErrorCode.UNKNOWN_TOPIC);
  }

  @Test
  void redirectsToCurrentLeaderAfterOneShardRead() {
    // A leader in the same data center does not choose broker 0 as a follower.
    rollRange(new RollTarget(3, List.of()));

    assertThat(appendAfterShardRead().getRoute().getLeaderId()).isEqualTo(3);
  }

  private void rollRange(RollTarget target) {
    cluster.getLeader(rangeId).getReplication().rollRange(rangeId, target);
    cluster.runForMillis(200);
  }

  private Failure appendAfterShardRead() {
    cluster.getShard().setExtraLatency(Duration.ofMillis(40));
    Failure first = formerLeader.awaitAppend(rangeId, createBatch(2)).getFailure();
    assertThat(first.getRoute().getLeaderId()).isEqualTo(4);
    cluster.runForMillis(200);
    return formerLeader.awaitAppend(rangeId, createBatch(2)).getFailure();
  }
}
