package io.seglog.replication.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.FindOffsetResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MaxTimestampSearchTest {
  private int searchCount;

  @Test
  void findsFirstRecordWithGreatestTimestampFromAnyEstimate() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 2000; round++) {
      long bound = 1L << random.nextInt(1, 63);
      List<Long> timestamps = random.longs(random.nextInt(50), -1, bound).boxed().toList();
      long expectedTimestamp = timestamps.stream().reduce(-1L, Math::max);

      FindOffsetResponse found = findRecord(timestamps, random.nextLong(bound));

      assertThat(found.getTimestamp()).isEqualTo(expectedTimestamp);
      assertThat(found.getOffset())
          .isEqualTo(
              expectedTimestamp < 0 ? timestamps.size() : timestamps.indexOf(expectedTimestamp));
    }
  }

  @Test
  void boundsSearchCount() {
    List<Long> timestamps = LongStream.range(0, 100_000).boxed().toList();

    assertThat(findRecord(timestamps, 99_999).getOffset()).isEqualTo(99_999);
    assertThat(searchCount).isEqualTo(2);
    assertThat(findRecord(timestamps, 0).getOffset()).isEqualTo(99_999);
    assertThat(searchCount).isLessThan(130);
    assertThat(findRecord(List.of(5L, Long.MAX_VALUE), 0).getOffset()).isEqualTo(1);
  }

  private FindOffsetResponse findRecord(List<Long> timestamps, long estimate) {
    var results = new ArrayList<FindOffsetResponse>();
    searchCount = 0;
    new MaxTimestampSearch(
            (minTimestamp, callback) -> {
              searchCount++;
              int offset =
                  IntStream.range(0, timestamps.size())
                      .filter(index -> timestamps.get(index) >= minTimestamp)
                      .findFirst()
                      .orElse(timestamps.size());
              callback.accept(
                  Result.ofValue(
                      FindOffsetResponse.newBuilder()
                          .setOffset(offset)
                          .setTimestamp(offset < timestamps.size() ? timestamps.get(offset) : -1)
                          .build()));
            },
            result -> results.add(result.getValue()))
        .searchFrom(estimate);
    return results.getFirst();
  }
}
