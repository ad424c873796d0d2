package io.seglog.history;

import static io.seglog.history.TransactionHistory.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.history.TransactionHistory.Reader;
import io.seglog.history.TransactionHistory.Transaction;
import io.seglog.history.Violation.Kind;
import io.seglog.protocol.Isolation;
import org.junit.jupiter.api.Test;

/** Each test starts with one open transaction that has a record in two ranges, and an offset. */
class TransactionHistoryTest {
  private final History history = new History();
  private final TransactionHistory transactions = history.getTransactions();
  private final Transaction transaction = transactions.beginTransaction("id");
  private final long firstId = transaction.addRecord("first", NONE);
  private final long secondId = transaction.addRecord("second", NONE);
  private final long groupOffset = transaction.addPosition("group");
  private final Reader firstReader = openReader("first", Isolation.READ_COMMITTED);
  private final Reader secondReader = openReader("second", Isolation.READ_COMMITTED);

  @Test
  void acceptsCommitThatIsReadBeforeItsAcknowledgement() {
    TransactionHistory.PositionFetch concurrent = transactions.beginPositionFetch("group");
    transaction.beginCommit();
    firstReader.recordRead(1, firstId);
    concurrent.recordResult(NONE);
    transaction.recordCommit();
    secondReader.recordRead(5, secondId);
    transactions.beginPositionFetch("group").recordResult(groupOffset);
    transactions.recordFinalOffsets("first", 3, 3);
    verifyViolations();
  }

  @Test
  void acceptsUnknownOutcomeWithoutAnyVisibleWrite() {
    transactions.recordOffset(firstId, 0);
    transaction.beginCommit();
    openReader("first", Isolation.READ_UNCOMMITTED).recordRead(0, firstId);
    transactions.beginPositionFetch("group").recordResult(NONE);
    verifyViolations();
  }

  @Test
  void findsReadsOfOpenAndAbortedTransaction() {
    firstReader.recordRead(0, firstId);
    transaction.beginCommit();
    transaction.recordAbort();
    secondReader.recordRead(0, secondId);
    transactions.beginPositionFetch("group").recordResult(groupOffset);
    verifyViolations(Kind.ABORTED_READ, Kind.ABORTED_READ, Kind.ABORTED_READ);
  }

  @Test
  void findsAbortAfterRead() {
    transaction.beginCommit();
    firstReader.recordRead(0, firstId);
    transaction.recordAbort();
    verifyViolations(Kind.ABORTED_READ);
  }

  @Test
  void findsLostRecordsAndOffsetOfAcknowledgedCommit() {
    transactions.recordOffset(firstId, 0);
    transaction.recordCommit();
    transactions.beginPositionFetch("group").recordResult(NONE);
    verifyViolations(Kind.LOST_COMMIT, Kind.LOST_COMMIT, Kind.LOST_COMMIT);
  }

  @Test
  void findsRecordWithoutOtherRecordAndOffset() {
    transaction.beginCommit();
    firstReader.recordRead(0, firstId);
    transactions.beginPositionFetch("group").recordResult(NONE);
    verifyViolations(Kind.TORN_TRANSACTION, Kind.TORN_TRANSACTION);
  }

  @Test
  void findsOffsetWithoutRecords() {
    transaction.beginCommit();
    transactions.beginPositionFetch("group").recordResult(groupOffset);
    verifyViolations(Kind.TORN_TRANSACTION, Kind.TORN_TRANSACTION);
  }

  @Test
  void findsReaderThatPassedTransactionWhileItWasOpen() {
    Transaction later = transactions.beginTransaction("other");
    long laterId = later.addRecord("first", NONE);
    later.recordCommit();
    openReader("first", Isolation.READ_COMMITTED).recordRead(1, laterId);
    transaction.recordCommit();
    firstReader.recordRead(0, firstId);
    firstReader.recordRead(1, laterId);
    secondReader.recordRead(0, secondId);
    verifyViolations(Kind.LOST_COMMIT);
  }

  @Test
  void letsOnlyCommittedRecordSupersedeAnother() {
    Transaction committed = transactions.beginTransaction("other");
    transactions.recordOffset(committed.addRecord("first", /* key= */ 7), 0);
    transactions.recordOffset(committed.addRecord("first", /* key= */ 7), 1);
    transactions.recordOffset(transaction.addRecord("first", /* key= */ 7), 2);
    committed.recordCommit();
    verifyViolations(Kind.LOST_COMMIT);
    assertThat(history.getViolations().getFirst().message()).contains("offset=1");
  }

  @Test
  void findsAbortedRecordThatUncommittedReaderMisses() {
    transactions.recordOffset(firstId, 0);
    transaction.recordAbort();
    openReader("first", Isolation.READ_UNCOMMITTED).recordEnd();
    verifyViolations(Kind.LOST_RECORD);
  }

  @Test
  void findsDuplicateRepeatedAndForeignRecords() {
    Reader reader = openReader("first", Isolation.READ_UNCOMMITTED);
    reader.recordRead(0, firstId);
    reader.recordRead(1, firstId);
    reader.recordRead(0, firstId);
    reader.recordRead(2, secondId);
    verifyViolations(Kind.DUPLICATE_RECORD, Kind.READ_GAP, Kind.UNEXPECTED_RECORD);
  }

  @Test
  void findsStableOffsetBelowEnd() {
    transactions.recordFinalOffsets("first", 0, 1);
    verifyViolations(Kind.HANGING_TRANSACTION);
  }

  private Reader openReader(String range, Isolation isolation) {
    return transactions.openReader("reader", range, isolation, /* startOffset= */ 0);
  }

  private void verifyViolations(Kind... expected) {
    firstReader.recordEnd();
    secondReader.recordEnd();
    assertThat(history.checkHistory()).extracting(Violation::kind).containsExactly(expected);
  }
}
