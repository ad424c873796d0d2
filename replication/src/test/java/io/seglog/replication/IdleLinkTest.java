package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Failure detection, in simulated time, on connections that carry only heartbeats. */
final class IdleLinkTest extends ActiveSegmentFixture {
  private static final long PROBE_TIMEOUT_MILLIS = 300;

  @BeforeEach
  void waitUntilIdle() {
    cluster.runForMillis(2000);
  }

  @Test
  void carriesOnlyHeartbeats() {
    cluster.runForMillis(2000);
    long initialCount = cluster.getNetwork().getDeliveredMessageCount();

    cluster.runForMillis(60_000);

    // The last heartbeat to each follower may fall after the end of the minute. Each has one
    // answer.
    long expectedCount = 2L * 2 * (60_000 / 200);
    assertThat(cluster.getNetwork().getDeliveredMessageCount() - initialCount)
        .isBetween(expectedCount - 2, expectedCount);
    assertThat(cluster.isSealed(segmentId)).isFalse();
  }

  @Test
  void recoversAtOnceWhenLeaderIsKilled() {
    leader.kill();

    assertSealedWithinMillis(150);
  }

  /** Gossip cannot suspect a silent broker before a probe has timed out. */
  @Test
  void recoversWithin250MillisOfEarliestSuspicion() {
    leader.getMachine().cutPower();
    cluster.runForMillis(PROBE_TIMEOUT_MILLIS);
    cluster.reportSuspicion(leader);

    assertSealedWithinMillis(250);
  }

  @Test
  void falseSuspicionCausesNoSeal() {
    cluster.listBrokers().forEach(cluster::reportSuspicion);
    cluster.runForMillis(10_000);

    assertThat(cluster.isSealed(segmentId)).isFalse();
  }

  @Test
  void recoversSoonerWhileAppendWaits() {
    leader.getMachine().cutPower();
    first.startAppend(rangeId, createBatch(1));

    assertSealedWithinMillis(700);
  }

  @Test
  void recoversQuietSegmentWithoutGossipOrClient() {
    leader.getMachine().cutPower();

    assertSealedWithinMillis(1700);
  }

  @Test
  void slowFollowerDisksAreNotTakenForSilence() {
    setFollowerDisksHung(true);
    List<Result<Long>> results = leader.startAppend(rangeId, createBatch(1));
    cluster.runForMillis(1800);
    setFollowerDisksHung(false);
    cluster.runForMillis(100);

    assertThat(results).singleElement().matches(Result::isSuccess);
    assertThat(cluster.isSealed(segmentId)).isFalse();
  }

  private void assertSealedWithinMillis(long limitMillis) {
    cluster.runForMillis(limitMillis);
    assertThat(cluster.isSealed(segmentId)).isTrue();
  }
}
