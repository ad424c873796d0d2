package io.seglog.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.CommittedOffset;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitOrderTest {
  @Test
  void refusesOlderTicketOnlyForRangesThatNewerOneWrote() {
    var order = new CommitOrder(OptionalLong.empty());
    assertThat(order.admitCommit(20, createOffsets(0))).isTrue();
    assertThat(order.admitCommit(20, createOffsets(0))).isTrue();
    assertThat(order.admitCommit(15, createOffsets(0, 1))).isFalse();
    assertThat(order.admitCommit(10, createOffsets(1))).isTrue();
  }

  @Test
  void refusesTicketFromBeforeTakeoverAcrossClockOverflow() {
    var order = new CommitOrder(OptionalLong.of(Long.MAX_VALUE));
    assertThat(order.admitCommit(Long.MAX_VALUE - 1, createOffsets(0))).isFalse();
    assertThat(order.admitCommit(Long.MIN_VALUE, createOffsets(0))).isTrue();
  }

  private static List<CommittedOffset> createOffsets(int... rangeIndexes) {
    return IntStream.of(rangeIndexes)
        .mapToObj(index -> CommittedOffset.newBuilder().setRangeIndex(index).build())
        .toList();
  }
}
