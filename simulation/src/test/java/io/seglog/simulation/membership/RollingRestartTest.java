package io.seglog.simulation.membership;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.SegmentInfo;
import io.seglog.runtime.Cancellable;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollingRestartTest {
  /** A restart must not start the repair of segments that are intact on the broker's disk. */
  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void failsNoAppendAndCopiesNoCompleteSegment(int brokerCount) {
    var fixture = new ClusterFixture(brokerCount, 4, settings -> settings);
    List<String> topics =
        Stream.concat(Stream.of(TOPIC), IntStream.range(0, 7).mapToObj(index -> "load-" + index))
            .toList();
    topics.forEach(fixture::createTopic);
    fixture.appendRecords(500);
    fixture.awaitHealth();
    List<SegmentInfo> sealedSegments =
        fixture.listSegments().stream().filter(SegmentInfo::hasEndOffset).toList();
    long initialCopiedBytes = fixture.sumCounter("repair_copied_bytes");
    long initialAppendedBytes = fixture.sumCounter("appended_bytes");
    Cancellable load =
        fixture
            .client
            .getEnvironment()
            .eventLoop()
            .scheduleRepeating(
                TimeUnit.MILLISECONDS.toNanos(50), () -> topics.forEach(fixture::sendRecord));

    fixture.restartBrokersInTurn();
    load.cancel();
    fixture.awaitAppends();

    assertThat(fixture.appendFailures).isEmpty();
    assertThat(fixture.listSegments()).containsAll(sealedSegments);
    assertThat(fixture.sumCounter("replicas_missing")).isZero();
    // On three brokers, the segments that are written during a restart get their third copy later.
    long maxCopiedBytes =
        brokerCount == 3 ? fixture.sumCounter("appended_bytes") - initialAppendedBytes : 0;
    assertThat(fixture.sumCounter("repair_copied_bytes") - initialCopiedBytes)
        .isLessThanOrEqualTo(maxCopiedBytes);
    assertThat(fixture.sumCounter("repair_replacements")).isZero();
    topics.forEach(fixture::verifyRecords);
  }
}
