package io.seglog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeOrderedTableTest {
  private final TimeOrderedTable table = new TimeOrderedTable(1);

  @ParameterizedTest
  @CsvSource({"1, 1", "8, 2", "300, 5", "3000, 1000000"})
  void behavesLikeMapWithEvictionByTimeAndKey(int keyCount, int timeCount) {
    var random = new Random(keyCount);
    var timesByKey = new HashMap<Long, Long>();
    for (int step = 0; step < 20_000; step++) {
      long key = random.nextLong(keyCount) - keyCount / 2;
      int row = table.findRow(key);
      assertThat(row == TimeOrderedTable.ABSENT ? null : table.getTime(row))
          .isEqualTo(timesByKey.get(key));
      if (row != TimeOrderedTable.ABSENT && random.nextBoolean()) {
        table.removeRow(row);
        timesByKey.remove(key);
      } else {
        long time = random.nextInt(timeCount);
        table.putRow(key, time, key * time);
        timesByKey.put(key, time);
      }
    }

    timesByKey.entrySet().stream()
        .sorted(Map.Entry.<Long, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
        .forEach(expected -> {
          assertThat(table.getKey(0)).isEqualTo(expected.getKey());
          assertThat(table.getValue(0, 0)).isEqualTo(expected.getKey() * expected.getValue());
          table.removeRow(0);
        });
    assertThat(table.getRowCount()).isZero();
    assertThat(table.getSizeBytes()).isLessThan(200);
  }

  @Test
  void growsWithinTheEstimatePerRow() {
    for (int count = 1; count <= 100_000; count++) {
      table.putRow(count, count, 0);
      assertThat(table.getSizeBytes())
          .isLessThan((count + 4L) * TimeOrderedTable.estimateRowBytes(1));
    }
  }
}
