package io.seglog.metadata.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.raft.MemberId;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageWitnessTest {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final List<MemberId> VOTERS =
      IntStream.range(0, 5).mapToObj(id -> MemberId.newBuilder().setBrokerId(id).build()).toList();

  /**
   * Each tick is {@code L} with a leader, {@code -} without, or {@code _} if paused. A digit is a
   * refusal.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "majority stops, LLLLLL012----, true",
    "voters stop one by one, LLLLLL0LL1LL2-, true",
    "minority stops, LLLLLL01----, false",
    "silence before the stop, LLLLLL---012-, false",
    "pause before the stop, LLLLLL____L012-, false",
    "pause long ago, LLLLLL____LLLLLLL012-, true",
    "leader returns, LLLLLL012-L, false",
    "no leader since the start, --012-, false"
  })
  void vouchesOnlyForReplicaThatHadLeaderUntilVotersStopped(
      String name, String events, boolean expected) {
    var witness = new OutageWitness(0);
    long nowNanos = 0;

    for (int index = 0; index < events.length(); index++) {
      char event = events.charAt(index);
      if (Character.isDigit(event)) {
        witness.setBrokerStopped(event - '0', true);
        continue;
      }
      nowNanos += TICK_NANOS;
      if (event != '_') {
        witness.observeReplica(0, event == 'L', VOTERS, nowNanos);
      }
    }

    assertThat(witness.hasSeenQuorumEnd(0)).isEqualTo(expected);
  }
}
