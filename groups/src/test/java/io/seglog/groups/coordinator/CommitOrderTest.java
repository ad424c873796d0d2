package io.seglog.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.CommittedOffset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitOrderTest {
  @Test
  void refusesOlderSendTimeOnlyForRangesThatNewerOneWrote() {
    var order = new CommitOrder(null);
    assertThat(order.admitCommit(createSendTime(20), createOffsets(0), 30)).isTrue();
    assertThat(order.admitCommit(createSendTime(20), createOffsets(0), 30)).isTrue();
    assertThat(order.admitCommit(createSendTime(15), createOffsets(0, 1), 30)).isFalse();
    assertThat(order.admitCommit(createSendTime(10), createOffsets(1), 30)).isTrue();
  }

  @Test
  void refusesSendTimeFromBeforeTakeoverAcrossClockOverflow() {
    var order = new CommitOrder(new CommitOrder.Takeover(Long.MAX_VALUE, 1000));
    assertThat(order.admitCommit(createSendTime(Long.MAX_VALUE - 1), createOffsets(0), 30))
        .isFalse();
    assertThat(order.admitCommit(createSendTime(Long.MIN_VALUE), createOffsets(0), 30)).isTrue();
  }

  private static CommitSendTime createSendTime(long nanos) {
    return CommitSendTime.newBuilder().setNanos(nanos).build();
  }

  private static List<CommittedOffset> createOffsets(int... rangeIndexes) {
    return IntStream.of(rangeIndexes)
        .mapToObj(index -> CommittedOffset.newBuilder().setRangeIndex(index).build())
        .toList();
  }
}
