package io.seglog.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RangeHistoryTest {
  private static final TopicId ID = new TopicId(1, 1);

  private final History history = new History();
  private final TopicHistory topic = history.getTopic("topic");
  private final RangeHistory range = topic.getRange(0);
  private final AppendStream producer = range.openAppendStream();

  @Test
  void acceptsUnknownOutcomesThatAreStoredLateOrNever() {
    long lateId = failAppend(ErrorCode.TIMEOUT);
    failAppend(ErrorCode.OUTCOME_UNKNOWN);
    long acknowledgedId = appendRecord(0);
    history.beginFinalReads();
    readRecords(acknowledgedId, lateId);
    assertViolations();
  }

  @Test
  void detectsRecordThatOnlyAnEarlierReadReturned() {
    long firstId = appendRecord(0);
    readRecords(firstId, appendRecord(1));
    history.beginFinalReads();
    readRecords(firstId);
    assertViolations(Violation.Kind.LOST_RECORD);
  }

  @Test
  void requiresReadOfRecordThatWasAcknowledgedWithoutOffset() {
    long readId = producer.beginAppend();
    producer.recordAcknowledgement(readId);
    producer.recordAcknowledgement(producer.beginAppend());
    history.beginFinalReads();
    readRecords(readId);

    assertViolations(Violation.Kind.LOST_RECORD);
  }

  @Test
  void detectsFinalReadThatSkipsAPrefix() {
    appendRecord(0);
    long secondId = appendRecord(1);
    history.beginFinalReads();
    range.openReadStream(ID, 1).recordRead(1, secondId);
    assertViolations(Violation.Kind.LOST_RECORD);
  }

  @Test
  void acceptsLossOnlyBelowAPermittedTrim() {
    appendRecord(0);
    range.permitTrim(1);
    range.recordStartOffset(1);
    range.openReadStream(ID, 0).recordOutOfRange();
    history.beginFinalReads();
    assertViolations();
    range.recordStartOffset(2);
    range.openReadStream(ID, 1).recordOutOfRange();
    assertViolations(Violation.Kind.LOST_RECORD, Violation.Kind.LOST_RECORD);
  }

  @Test
  void detectsReusedOffset() {
    long unknownId = producer.beginAppend();
    appendRecord(0);
    readRecords(unknownId);
    assertViolations(Violation.Kind.CONFLICTING_OFFSET);
  }

  @Test
  void detectsTimedOutAppendThatIsStoredTwice() {
    long recordId = failAppend(ErrorCode.TIMEOUT);
    readRecords(recordId, recordId);
    assertViolations(Violation.Kind.DUPLICATE_RECORD);
  }

  @Test
  void detectsReorderedPipelinedAppends() {
    long firstId = producer.beginAppend();
    appendRecord(0);
    producer.recordAcknowledgement(firstId, ID, 1);
    assertViolations(Violation.Kind.REORDERED_RECORD);
  }

  @Test
  void detectsAppendBelowAnotherProducersEarlierAcknowledgement() {
    AppendStream otherProducer = range.openAppendStream();
    otherProducer.recordAcknowledgement(otherProducer.beginAppend(), ID, 1);
    appendRecord(0);
    assertViolations(Violation.Kind.REORDERED_RECORD);
  }

  @Test
  void detectsGap() {
    range.openReadStream(ID, 0).recordRead(1, appendRecord(1));
    assertViolations(Violation.Kind.READ_GAP);
  }

  @Test
  void detectsRefusedMisroutedAndAlteredRecords() {
    readRecords(
        failAppend(ErrorCode.OVERLOADED), topic.getRange(1).openAppendStream().beginAppend(), 0);
    assertViolations(
        Violation.Kind.UNEXPECTED_RECORD,
        Violation.Kind.UNEXPECTED_RECORD,
        Violation.Kind.UNEXPECTED_RECORD);
  }

  @Test
  void latestOffsetMustCoverEarlierButNotConcurrentResults() {
    RangeHistory.LatestOffsetQuery concurrentQuery = range.beginLatestOffsetQuery(ID);
    appendRecord(0);
    concurrentQuery.recordResult(0);
    assertViolations();
    range.beginLatestOffsetQuery(ID).recordResult(0);
    range.beginLatestOffsetQuery(ID).recordResult(5);
    range.beginLatestOffsetQuery(ID).recordResult(4);
    assertViolations(Violation.Kind.STALE_LATEST_OFFSET, Violation.Kind.STALE_LATEST_OFFSET);
  }

  @Test
  void detectsOnlyAppendsThatStartAfterADelete() {
    topic.beginCreate().recordSuccess(ID);
    long concurrentId = producer.beginAppend();
    topic.beginDelete(ID).recordSuccess(ID);
    producer.recordAcknowledgement(concurrentId, ID, 0);
    history.beginFinalReads();
    producer.recordAcknowledgement(producer.beginAppend(), new TopicId(1, 2), 0);
    assertViolations();
    appendRecord(1);
    assertViolations(Violation.Kind.APPEND_AFTER_DELETE);
  }

  @Test
  void acceptsConcurrentRecorders() {
    var nextOffset = new AtomicLong();
    IntStream.range(0, 4)
        .parallel()
        .forEach(_ -> {
          AppendStream stream = range.openAppendStream();
          for (int i = 0; i < 50_000; i++) {
            stream.recordAcknowledgement(stream.beginAppend(), ID, nextOffset.getAndIncrement());
          }
        });
    assertViolations();
    assertThat(range.getCommittedEndOffset(ID)).isEqualTo(200_000);
  }

  private long appendRecord(long offset) {
    long recordId = producer.beginAppend();
    producer.recordAcknowledgement(recordId, ID, offset);
    return recordId;
  }

  private long failAppend(ErrorCode code) {
    long recordId = producer.beginAppend();
    producer.recordFailure(recordId, Failures.create(code, ""));
    return recordId;
  }

  private void readRecords(long... recordIds) {
    ReadStream reader = range.openReadStream(ID, 0);
    for (long recordId : recordIds) {
      reader.recordRead(reader.getNextOffset(), recordId);
    }
  }

  private void assertViolations(Violation.Kind... expectedKinds) {
    assertThat(history.checkHistory()).extracting(Violation::kind).containsExactly(expectedKinds);
  }
}
