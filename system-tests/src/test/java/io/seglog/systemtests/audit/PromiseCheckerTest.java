package io.seglog.systemtests.audit;

import static io.seglog.systemtests.audit.Event.Outcome.ACKNOWLEDGED;
import static io.seglog.systemtests.audit.Event.Outcome.REFUSED;
import static io.seglog.systemtests.audit.Event.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.systemtests.audit.Event.Append;
import io.seglog.systemtests.audit.Event.Commit;
import io.seglog.systemtests.audit.Event.CommittedOffset;
import io.seglog.systemtests.audit.Event.EndOffset;
import io.seglog.systemtests.audit.Event.Read;
import io.seglog.systemtests.driver.Driver.Delivery;
import io.seglog.systemtests.driver.KafkaDriver;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PromiseCheckerTest {
  private static final TopicRange RANGE = new TopicRange("topic", 0);
  private static final Map<String, List<Integer>> REPLICAS = Map.of("segment", List.of(0, 1, 2));

  /** The log holds the records 10, 30 and 50. The records 20 and 40 timed out and were refused. */
  private static final List<Event> VALID_EVENTS =
      List.of(
          new Append(KafkaDriver.NAME, RANGE, 10, 15, ACKNOWLEDGED, 0),
          new Append("a", RANGE, 20, 25, UNKNOWN, -1),
          new Append("a", RANGE, 30, 35, Event.Outcome.SEQUENCE_GAP, -1),
          new Append("b", RANGE, 40, 45, REFUSED, -1),
          new Append("a", RANGE, 50, 55, ACKNOWLEDGED, 2),
          new EndOffset("a", RANGE, 48, 56, 2),
          new Event.TimestampSearch("a", RANGE, 0, 0),
          createRead("a", 1, 1, 30),
          new Commit("a", RANGE, 60, 65, ACKNOWLEDGED, 0, 2),
          new CommittedOffset("a", RANGE, 61, 66, 0),
          new CommittedOffset("a", RANGE, 62, 63, 2),
          new Commit("a", RANGE, 70, 75, REFUSED, 2, 3),
          new Event.Trim(RANGE, 60, 65, ACKNOWLEDGED, 1),
          new Event.StartOffset("a", RANGE, 61, 66, 0),
          new Event.StartOffset("a", RANGE, 62, 63, 1),
          new Event.Join(REPLICAS, REPLICAS),
          new Read(
              PromiseChecker.FINAL_READER,
              RANGE,
              99,
              0,
              new long[] {0, 1, 2},
              new long[] {10, 30, 50}));

  /** An event whose addition to the valid record violates exactly {@code rule}. */
  record Alteration(Rule rule, Event event) {}

  static List<Alteration> listAlterations() {
    return List.of(
        new Alteration(
            Rule.FAILURES_ARE_TEMPORARY,
            new Append("a", RANGE, 80, 85, Event.Outcome.SEQUENCE_GAP, -1)),
        new Alteration(
            Rule.ACKNOWLEDGED_RECORD_IS_AT_ITS_OFFSET,
            new Append("a", RANGE, 80, 85, ACKNOWLEDGED, 3)),
        new Alteration(
            Rule.ACKNOWLEDGED_RECORD_IS_AT_ITS_OFFSET,
            new Append("b", RANGE, 31, 32, ACKNOWLEDGED, 1)),
        new Alteration(Rule.REFUSED_RECORD_IS_ABSENT, extendFinalLog(40)),
        new Alteration(Rule.STORED_RECORD_WAS_SENT, extendFinalLog(Payloads.CORRUPT_ID)),
        new Alteration(Rule.RECORD_IS_STORED_ONCE, extendFinalLog(30)),
        new Alteration(Rule.WRITER_ORDER_IS_PRESERVED, extendFinalLog(20)),
        new Alteration(
            Rule.APPEND_FOLLOWS_VISIBLE_RECORDS,
            new Read("a", RANGE, 49, 2, new long[] {2}, new long[] {50})),
        new Alteration(Rule.READ_HAS_NO_GAP, createRead("a", 1, 2, 50)),
        new Alteration(Rule.READ_MATCHES_FINAL_LOG, createRead("a", 1, 1, 20)),
        new Alteration(Rule.READ_MATCHES_FINAL_LOG, createRead("a", 3, 3, 20)),
        new Alteration(Rule.SEARCH_FINDS_FIRST_MATCH, new Event.TimestampSearch("a", RANGE, 0, 1)),
        new Alteration(Rule.SEARCH_FINDS_FIRST_MATCH, new Event.TimestampSearch("a", RANGE, 1, 2)),
        new Alteration(
            Rule.START_OFFSET_REFLECTS_TRIMS, new Event.StartOffset("a", RANGE, 80, 85, 0)),
        new Alteration(
            Rule.START_OFFSET_REFLECTS_TRIMS, new Event.StartOffset("a", RANGE, 57, 58, 1)),
        new Alteration(Rule.END_OFFSET_IS_CURRENT, new EndOffset("a", RANGE, 57, 58, 2)),
        new Alteration(Rule.END_OFFSET_IS_WITHIN_LOG, new EndOffset("a", RANGE, 57, 58, 4)),
        new Alteration(
            Rule.COMMITTED_OFFSET_IS_CURRENT, new CommittedOffset("a", RANGE, 80, 85, 0)),
        new Alteration(Rule.COMMITTED_OFFSET_WAS_SENT, new CommittedOffset("a", RANGE, 80, 85, 3)),
        new Alteration(
            Rule.STALE_MEMBER_CANNOT_COMMIT, new Commit("b", RANGE, 80, 85, ACKNOWLEDGED, 0, 1)),
        new Alteration(Rule.GROUP_SKIPS_NO_RECORD, new Commit("b", RANGE, 57, 58, UNKNOWN, 1, 2)),
        new Alteration(
            Rule.JOIN_MOVES_NO_DATA, new Event.Join(REPLICAS, Map.of("segment", List.of(0, 1, 3)))),
        new Alteration(
            Rule.FAILURES_ARE_TEMPORARY, new Event.UnexpectedFailure("a", "UNKNOWN_TOPIC")));
  }

  @Test
  void acceptsValidRecord() {
    assertThat(PromiseChecker.checkEvents(VALID_EVENTS).getViolatedRules()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listAlterations")
  void detectsAlteredRecord(Alteration alteration) {
    var events = new ArrayList<>(VALID_EVENTS);
    events.add(alteration.event());
    assertThat(PromiseChecker.checkEvents(events).getViolatedRules())
        .containsExactly(alteration.rule());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 6 CREATED x, 2 3 ABSENT, 4 5 PRESENT x",
        "1 2 CREATE_UNKNOWN, 3 4 ABSENT, 5 6 PRESENT, 7 8 PRESENT x, 9 10 PRESENT x",
        "1 2 CREATED x, 3 4 DELETE_UNKNOWN, 5 6 PRESENT x, 7 8 CREATED y",
        "1 6 CREATED x, 2 5 CREATED y, 3 4 DELETED, 7 8 PRESENT x"
      })
  void acceptsLinearizableTopicOperations(String operations) {
    assertThat(checkTopicOperations(operations).getViolatedRules()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 2 CREATED x, 3 4 ABSENT",
        "1 2 CREATED x, 3 4 DELETED, 5 6 PRESENT x",
        "1 3 CREATED x, 2 4 CREATED y",
        "1 2 CREATED x, 3 5 DELETED, 4 6 DELETED",
        "1 6 CREATED x, 2 3 PRESENT x, 4 5 ABSENT",
        "1 2 CREATED x, 3 4 DELETED, 5 6 CREATED x",
        "1 2 CREATED x, 3 4 DELETED, 5 6 CREATED y, 7 8 PRESENT x",
        "1 2 PRESENT x, 3 4 CREATE_UNKNOWN",
        "1 2 CREATE_UNKNOWN, 3 4 PRESENT x, 5 6 DELETED, 7 8 PRESENT y",
        "1 2 CREATE_UNKNOWN, 3 4 CREATE_UNKNOWN, 5 6 PRESENT x, 7 8 DELETED, 9 10 PRESENT x"
      })
  void detectsTopicOperationsThatAreNotLinearizable(String operations) {
    assertThat(checkTopicOperations(operations).getViolatedRules())
        .containsExactly(Rule.TOPIC_IS_LINEARIZABLE);
  }

  @Test
  void detectsAcknowledgementWithoutOffset() {
    var events = new ArrayList<>(VALID_EVENTS);
    events.set(0, new Append(KafkaDriver.NAME, RANGE, 10, 15, ACKNOWLEDGED, -1));
    assertThat(PromiseChecker.checkEvents(events).getViolatedRules())
        .contains(Rule.ACKNOWLEDGED_RECORD_IS_AT_ITS_OFFSET);
  }

  @Test
  void detectsWriterThatProgressesButKeepsFailing() {
    var monitor = new WriterMonitor();
    for (int windowIndex = 0; windowIndex < 3; windowIndex++) {
      monitor.startWindow();
      for (String client : List.of("recovered", "livelocked")) {
        monitor.countResult(client, true);
        monitor.countResult(client, windowIndex == 1 && client.equals("recovered"));
      }
      assertThat(monitor.endWindow()).isFalse();
    }
    List<Event> livelocks = List.copyOf(monitor.takeLivelocks());
    assertThat(livelocks).containsExactly(new Event.Livelock("livelocked", 1, 1));
    assertThat(PromiseChecker.checkEvents(livelocks).getViolatedRules())
        .containsExactly(Rule.WRITERS_RECOVER);
  }

  @Test
  void detectsAlteredPayload() {
    byte[] value = Payloads.encodeId(7);
    assertThat(Payloads.decodeId(new Delivery(RANGE, 0, Payloads.getTimestamp(RANGE, 7), value)))
        .isEqualTo(7);
    value[value.length - 1] ^= 1;
    assertThat(Payloads.decodeId(new Delivery(RANGE, 0, Payloads.getTimestamp(RANGE, 7), value)))
        .isEqualTo(Payloads.CORRUPT_ID);
  }

  /** Each operation has the form {@code startTick endTick result [topicId]}. */
  private static Findings checkTopicOperations(String operations) {
    return PromiseChecker.checkEvents(
        Stream.of(operations.split(", ", -1))
            .map(operation -> (operation + " ").split(" ", -1))
            .<Event>map(fields ->
                new Event.TopicOperation(
                    "a",
                    "topic",
                    Long.parseLong(fields[0]),
                    Long.parseLong(fields[1]),
                    Event.TopicResult.valueOf(fields[2]),
                    fields[3]))
            .toList());
  }

  private static Read extendFinalLog(long recordId) {
    return createRead(PromiseChecker.FINAL_READER, 3, 3, recordId);
  }

  private static Read createRead(String client, long position, long offset, long recordId) {
    return new Read(client, RANGE, 100, position, new long[] {offset}, new long[] {recordId});
  }
}
