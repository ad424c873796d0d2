package io.seglog.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.LatestStart.InitialRanges;
import java.util.StringJoiner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InitialRangeCountTest {
  /** A report is the number of a topic id, of which 1 is the current one, and a range count. */
  @ParameterizedTest
  @CsvSource({"1:3, 3", "1:3 1:3 1:4, 3", "1:4 1:3, 4 3", "2:3 1:3, 0", "1:3 2:3, 3 0", "1:-1, 0"})
  void storesEachLowerCountOnce(String reports, String expectedCounts) {
    var count = new InitialRangeCount();
    var storedCounts = new StringJoiner(" ");
    for (String report : reports.split(" ", -1)) {
      String[] parts = report.split(":", -1);
      count.addReport(
          InitialRanges.newBuilder()
              .setTopicId(new TopicId(0, Long.parseLong(parts[0])).toKey())
              .setRangeCount(Integer.parseInt(parts[1]))
              .build());
      count
          .takeLoweredCount(new TopicId(0, 1).toKey())
          .ifPresent(value -> storedCounts.add(String.valueOf(value)));
    }

    assertThat(storedCounts).hasToString(expectedCounts);
  }
}
