package io.seglog.systemtests.audit;

import static java.util.stream.Collectors.groupingBy;

import io.seglog.client.common.TopicRange;
import io.seglog.systemtests.audit.Event.Outcome;
import io.seglog.systemtests.driver.Driver;
import io.seglog.systemtests.driver.Driver.Delivery;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Appends and polls, and records their results. Thread-safe. */
record RecordedOperations(Recorder recorder) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  void appendRecord(
      String client, Driver.Writer writer, TopicRange range, Consumer<Event.Append> callback) {
    long startTick = recorder.drawTick();
    var _ =
        writer
            .sendRecord(
                range,
                Payloads.getTimestamp(range, startTick),
                Payloads.encodeKey(range, startTick),
                Payloads.encodeValue(range, startTick))
            .whenComplete((offset, failure) -> {
              long endTick = recorder.drawTick();
              var append =
                  failure == null
                      ? new Event.Append(
                          client, range, startTick, endTick, Outcome.ACKNOWLEDGED, offset)
                      : new Event.Append(
                          client,
                          range,
                          startTick,
                          endTick,
                          handleFailure(client, range, ClientThreads.unwrapFailure(failure)),
                          -1);
              recorder.addEvent(append);
              callback.accept(append);
            });
  }

  /** Advances {@code positions}. A range without an entry may start at any offset. */
  Map<TopicRange, List<Delivery>> pollRecords(
      String client, Driver.Poller poller, Map<TopicRange, Long> positions) {
    Map<TopicRange, List<Delivery>> recordsByRange =
        poller.pollRecords(POLL_TIMEOUT).stream().collect(groupingBy(Delivery::range));
    recordsByRange.forEach((range, records) -> {
      recorder.addEvent(
          new Event.Read(
              client,
              range,
              recorder.drawTick(),
              positions.getOrDefault(range, records.getFirst().offset()),
              records.stream().mapToLong(Delivery::offset).toArray(),
              records.stream().mapToLong(Payloads::decodeId).toArray()));
      positions.put(range, records.getLast().offset() + 1);
    });
    return recordsByRange;
  }

  private Outcome handleFailure(String client, TopicRange range, Throwable failure) {
    FailureType type = FailureType.classifyFailure(failure);
    if (type != FailureType.RETRYABLE
        && !(type == FailureType.QUOTA_EXCEEDED && range.topic().equals(TrimWorkload.TOPIC))) {
      recorder.addEvent(new Event.UnexpectedFailure(client, range + ": " + failure));
    }
    return FailureType.getOutcome(failure);
  }
}
