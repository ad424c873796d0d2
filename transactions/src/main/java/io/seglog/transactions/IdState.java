package io.seglog.transactions;

import io.seglog.metadata.TransactionResolver.BatchSender;
import io.seglog.metadata.TransactionResolver.BegunNumber;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.AbortInterval;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.PendingOffsets;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionalIdNotice;
import io.seglog.protocol.message.TransactionalIdRecord;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A value of a transactional id's register, with its queries and its pure transitions. */
record IdState(String transactionalId, TransactionalIdRecord record) {
  /**
   * Bounds the value while paging fails. A transaction that begins with this many abort intervals
   * gets neither records nor offsets in, nor the commit that would start another interval.
   */
  static final int MAX_ABORT_COUNT = 64;

  static final int MAX_GROUP_COUNT = 1024;

  private static final long NO_OFFSET_CONNECTION = 0;

  /** A next value, which may be the same one, and the answer that it justifies. */
  record Transition<T>(IdState state, Result<T> result) {}

  /** {@code firstNumber} must encode epoch 0. */
  static IdState createState(
      String transactionalId, long firstNumber, int timeoutMillis, long requestId) {
    return new IdState(
        transactionalId,
        TransactionalIdRecord.newBuilder()
            .setFirstNumber(firstNumber)
            .setCurrentNumber(firstNumber)
            .setOwnerNumber(firstNumber)
            .setPreviousNumber(firstNumber)
            .setUnpagedNumber(firstNumber)
            .setTimeoutMillis(timeoutMillis)
            .setRequestId(requestId)
            .build());
  }

  static Failure createUnknownFailure(String transactionalId, long producerId) {
    return Failures.create(
        ErrorCode.UNKNOWN_TRANSACTIONAL_ID,
        "transactional id %s has expired, or has not issued producerId=%d"
            .formatted(Failures.quoteText(transactionalId), producerId));
  }

  static TransactionOutcome findOutcome(List<AbortInterval> aborts, long decidedNumber) {
    for (AbortInterval interval : aborts) {
      if (decidedNumber >= interval.getFirstNumber() && decidedNumber < getEnd(interval)) {
        return interval.getIsUnknown()
            ? TransactionOutcome.TRANSACTION_UNKNOWN
            : TransactionOutcome.TRANSACTION_ABORTED;
      }
    }
    return TransactionOutcome.TRANSACTION_COMMITTED;
  }

  int computeHash() {
    return TopicNames.hashName(transactionalId);
  }

  long getCurrentNumber() {
    return record.getCurrentNumber();
  }

  /** Returns the key under which ranges store the transaction of the current number. */
  TransactionKey createCurrentKey() {
    return TransactionKey.newBuilder()
        .setProducerId(TransactionNumbers.computeProducerId(computeHash(), getCurrentNumber()))
        .setNumber(getCurrentNumber())
        .build();
  }

  TransactionalIdNotice toNotice() {
    return TransactionalIdNotice.newBuilder()
        .setTransactionalId(transactionalId)
        .setRecord(record)
        .build();
  }

  boolean hasIssued(long producerId) {
    int hash = computeHash();
    return producerId >= TransactionNumbers.computeProducerId(hash, record.getFirstNumber())
        && producerId <= TransactionNumbers.computeProducerId(hash, getCurrentNumber());
  }

  /** Returns the outcome if {@code number} is decided, and not in a page. */
  Optional<TransactionOutcome> findOutcome(long number) {
    return number >= record.getUnpagedNumber() && number < getCurrentNumber()
        ? Optional.of(findOutcome(record.getAbortsList(), number))
        : Optional.empty();
  }

  /** Fails unless this id has issued {@code producerId}, and has not expired. */
  Result<Empty> checkProducerId(long producerId) {
    return hasIssued(producerId) && !record.getIsExpired()
        ? Result.DONE
        : Result.ofFailure(createUnknownFailure(transactionalId, producerId));
  }

  /** The count never rises during a transaction, so one that has passed this check can commit. */
  Result<Empty> checkAbortLimit() {
    return record.getAbortsCount() < MAX_ABORT_COUNT
        ? Result.DONE
        : Result.ofFailure(
            IdRegisters.createFullFailure(
                "transactional id %s has %d abort intervals, and its shards have no memory for more; raise metadata.shard.max.register.bytes or metadata.state.bytes"
                    .formatted(Failures.quoteText(transactionalId), record.getAbortsCount())));
  }

  /** Returns the transaction that the batches of {@code sender} join. */
  Result<BegunNumber> findBegunNumber(BatchSender sender) {
    var producer = new TransactionalProducer(transactionalId, sender.producerId(), sender.epoch());
    boolean isOpen =
        sender.isVersion2()
            ? producer.computeNumber() == getCurrentNumber()
            : isCurrentBegun()
                && AddedRanges.containsRange(record, sender.topicName(), sender.rangeIndex());
    long abortEndNumber =
        record.getAbortsCount() == 0 ? 0 : getEnd(record.getAbortsList().getLast());
    return checkOwner(producer)
        .flatMap(_ ->
            isOpen
                ? checkAbortLimit().map(_ -> new BegunNumber(getCurrentNumber(), abortEndNumber))
                : Result.ofFailure(
                    sender.isVersion2()
                        ? ErrorCode.STALE_EPOCH
                        : ErrorCode.INVALID_TRANSACTION_STATE,
                    "no open transaction of epoch=%d includes the partition"
                        .formatted(sender.epoch())));
  }

  /**
   * InitProducerId. Returns the owner's first number. A request without an expected epoch may be a
   * late one of the current owner, so it fences only the owner that its connection knows.
   */
  Transition<NumberCheck> initializeProducer(
      @Nullable TransactionalProducer expected,
      long connectionNumber,
      int timeoutMillis,
      long requestId) {
    long ownerNumber = record.getOwnerNumber();
    Result<NumberCheck> repetition = Result.ofValue(new NumberCheck(true, ownerNumber));
    if (record.getRequestId() == requestId) {
      return keepState(repetition);
    }
    if (expected == null
        && !record.getIsExpired()
        && connectionNumber != ownerNumber
        && connectionNumber != NumberCheck.ANY_NUMBER) {
      return keepState(Result.ofValue(new NumberCheck(false, ownerNumber)));
    }
    boolean continuesProducer = expected != null && !record.getIsExpired();
    if (expected != null && continuesProducer && checkOwner(expected).isFailure()) {
      return keepState(
          isPreviousOwner(expected) ? repetition : Result.ofFailure(createFencedFailure(expected)));
    }
    TransactionalIdRecord.Builder next =
        fenceOwner(continuesProducer)
            .setTimeoutMillis(timeoutMillis)
            .setRequestId(requestId)
            .clearIsExpired();
    return new Transition<>(
        withRecord(next), Result.ofValue(new NumberCheck(true, next.getOwnerNumber())));
  }

  /** AddPartitionsToTxn, or AddOffsetsToTxn if there is a {@code group}. */
  Transition<NumberCheck> beginTransaction(
      TransactionalProducer producer,
      long connectionNumber,
      Map<String, BitSet> rangeIndexesByTopic,
      @Nullable String group) {
    Result<Empty> ownership = checkOwner(producer);
    long number = getCurrentNumber();
    if (ownership.isFailure() || connectionNumber != number) {
      return keepState(ownership.map(_ -> new NumberCheck(false, number)));
    }
    TransactionalIdRecord.Builder next = record.toBuilder().setBegunNumber(number);
    if (!AddedRanges.addRanges(next, rangeIndexesByTopic)) {
      return keepState(
          Result.ofFailure(
              ErrorCode.INVALID_REQUEST,
              "the partitions of a version 1 transaction may take at most %d bytes in its register"
                  .formatted(AddedRanges.MAX_SIZE_BYTES)));
    }
    if (group != null && !next.getGroupHashesList().contains(TopicNames.hashName(group))) {
      if (next.getGroupHashesCount() == MAX_GROUP_COUNT) {
        return keepState(
            Result.ofFailure(
                ErrorCode.INVALID_REQUEST,
                "a transaction may include at most " + MAX_GROUP_COUNT + " groups"));
      }
      next.addGroupHashes(TopicNames.hashName(group));
    }
    return new Transition<>(withRecord(next), Result.ofValue(new NumberCheck(true, number)));
  }

  /**
   * TxnOffsetCommit. Only the group's first request, and those of its current connection, are
   * admitted. Any other connection becomes the current one, so that its next request is.
   */
  Transition<OffsetAdmission> admitOffsets(
      TransactionalProducer producer, long connectionNumber, String group, boolean isVersion2) {
    int groupHash = TopicNames.hashName(group);
    Result<Empty> ownership = checkOwner(producer);
    if (ownership.isFailure()) {
      return keepState(Result.ofFailure(ownership.getFailure()));
    }
    boolean isOpen =
        isVersion2
            ? producer.computeNumber() == getCurrentNumber()
            : isCurrentBegun() && record.getGroupHashesList().contains(groupHash);
    if (!isOpen) {
      return keepState(
          Result.ofFailure(
              ErrorCode.INVALID_TRANSACTION_STATE,
              "no open transaction of epoch=%d includes group %s"
                  .formatted(producer.epoch(), Failures.quoteText(group))));
    }
    if (checkAbortLimit().isFailure()) {
      return keepState(Result.ofFailure(checkAbortLimit().getFailure()));
    }
    PendingOffsets.Builder transaction =
        PendingOffsets.newBuilder()
            .setTransaction(producer.createKey(getCurrentNumber()))
            .setCommittedPredecessorCount(countRecentCommits())
            .setConnectionNumber(connectionNumber);
    if (connectionNumber
        == record.getOffsetConnectionsByGroupHashOrDefault(groupHash, NO_OFFSET_CONNECTION)) {
      return keepState(Result.ofValue(new OffsetAdmission(true, transaction.build())));
    }
    // A full map may have evicted the group.
    boolean isFirstRequest =
        !record.containsOffsetConnectionsByGroupHash(groupHash)
            && record.getOffsetConnectionsByGroupHashCount() < MAX_GROUP_COUNT;
    long newNumber = record.getLastOffsetConnectionNumber() + 1;
    TransactionalIdRecord.Builder next =
        record.toBuilder().setLastOffsetConnectionNumber(newNumber);
    setOffsetConnection(next, groupHash, newNumber);
    return new Transition<>(
        withRecord(next),
        Result.ofValue(
            new OffsetAdmission(
                isFirstRequest, transaction.setConnectionNumber(newNumber).build())));
  }

  /**
   * EndTxn. It ends the last begun number, or without one the number that the epoch encodes. A
   * version 1 abort can also end a number that has not begun.
   *
   * @param acceptsNewEpoch whether the producer continues with the epoch in the response
   * @param followsAddition whether an addition since the connection's last EndTxn has not succeeded
   */
  Transition<NumberCheck> endTransaction(
      TransactionalProducer producer,
      long connectionNumber,
      boolean commits,
      boolean acceptsNewEpoch,
      boolean followsAddition) {
    Result<Empty> ownership = checkOwner(producer);
    if (ownership.isFailure()) {
      // As on Kafka, a version 2 producer recovers from a timeout by its abort.
      boolean confirmsTimeout =
          acceptsNewEpoch
              && !commits
              && isPreviousOwner(producer)
              && hasOutcome(producer.computeNumber(), /* commits= */ false);
      return keepState(
          confirmsTimeout
              ? Result.ofValue(new NumberCheck(true, record.getOwnerNumber()))
              : Result.ofFailure(ownership.getFailure()));
    }
    long number = producer.computeNumber();
    boolean abortsVersion1 = !commits && !acceptsNewEpoch;
    if (record.hasBegunNumber() && record.getBegunNumber() >= number) {
      // librdkafka also aborts a transaction whose only addition is refused or unanswered.
      number = abortsVersion1 && followsAddition ? getCurrentNumber() : record.getBegunNumber();
      if (connectionNumber != number) {
        return keepState(Result.ofValue(new NumberCheck(false, number)));
      }
      if (abortsVersion1 && hasOutcome(number, /* commits= */ false)) {
        // This may repeat such an abort, whose late copy must not find its number in use.
        number = getCurrentNumber();
      }
    }
    Result<NumberCheck> success = Result.ofValue(new NumberCheck(true, number + 1));
    if (number < getCurrentNumber()) {
      return keepState(
          hasOutcome(number, commits)
              ? success
              : Result.ofFailure(
                  ErrorCode.INVALID_TRANSACTION_STATE,
                  "the transaction of epoch=%d has already ended, and committed=%b is not its outcome"
                      .formatted(producer.epoch(), commits)));
    }
    if (commits && checkAbortLimit().isFailure()) {
      return keepState(Result.ofFailure(checkAbortLimit().getFailure()));
    }
    TransactionalIdRecord.Builder next =
        AddedRanges.removeAllRanges(record.toBuilder()).clearGroupHashes();
    if (abortsVersion1) {
      next.setBegunNumber(number);
    }
    if (!commits) {
      // The producer may have given up a TxnOffsetCommit, without repeating it on a new connection.
      record
          .getGroupHashesList()
          .forEach(hash -> setOffsetConnection(next, hash, NO_OFFSET_CONNECTION));
    }
    return new Transition<>(
        withRecord(commits ? next.setCurrentNumber(number + 1) : abortCurrent(next)), success);
  }

  /** Fences the producer if {@code number} is open and has exceeded its timeout. */
  IdState applyTimeout(long number, long ageMillis) {
    return isTimedOut(number, ageMillis) ? withRecord(fenceOwner(true)) : this;
  }

  boolean isTimedOut(long number, long ageMillis) {
    return number == getCurrentNumber() && ageMillis >= record.getTimeoutMillis();
  }

  /** Aborts the open transaction. Only a producer without an expected epoch can take the id. */
  IdState fenceProducer() {
    return withRecord(fenceOwner(false));
  }

  IdState expireId() {
    return withRecord(fenceOwner(false).setIsExpired(true));
  }

  boolean isCurrentBegun() {
    return record.hasBegunNumber() && record.getBegunNumber() == getCurrentNumber();
  }

  IdState withRecord(TransactionalIdRecord.Builder next) {
    return new IdState(transactionalId, next.build());
  }

  /** Returns how many numbers have committed since the last abort. */
  private long countRecentCommits() {
    return getCurrentNumber()
        - (record.getAbortsCount() == 0
            ? record.getUnpagedNumber()
            : getEnd(record.getAbortsList().getLast()));
  }

  Result<Empty> checkOwner(TransactionalProducer producer) {
    return checkProducerId(producer.producerId())
        .flatMap(_ ->
            isEpochWithin(producer, record.getOwnerNumber(), getCurrentNumber())
                ? Result.DONE
                : Result.ofFailure(createFencedFailure(producer)));
  }

  private boolean isPreviousOwner(TransactionalProducer producer) {
    return hasIssued(producer.producerId())
        && isEpochWithin(producer, record.getPreviousNumber(), record.getOwnerNumber() - 1);
  }

  private static boolean isEpochWithin(
      TransactionalProducer producer, long minNumber, long maxNumber) {
    return producer.epoch() >= 0
        && producer.epoch() < TransactionNumbers.EPOCH_COUNT
        && producer.computeNumber() >= minNumber
        && producer.computeNumber() <= maxNumber;
  }

  boolean hasOutcome(long number, boolean commits) {
    return findOutcome(number)
        .filter(outcome -> commits == (outcome == TransactionOutcome.TRANSACTION_COMMITTED))
        .isPresent();
  }

  /** With {@code mayContinue}, the fenced producer can take the next number (KIP-360). */
  private TransactionalIdRecord.Builder fenceOwner(boolean mayContinue) {
    TransactionalIdRecord.Builder next = abortCurrent(record.toBuilder());
    // Flink takes epoch 0 for an id that has never been used.
    if (TransactionNumbers.computeEpoch(next.getCurrentNumber()) == 0) {
      abortCurrent(next);
    }
    return AddedRanges.removeAllRanges(next)
        .setPreviousNumber(mayContinue ? record.getOwnerNumber() : next.getCurrentNumber())
        .setOwnerNumber(next.getCurrentNumber())
        .clearRequestId()
        .clearBegunNumber()
        .clearGroupHashes()
        .clearOffsetConnectionsByGroupHash();
  }

  private static void setOffsetConnection(
      TransactionalIdRecord.Builder next, int groupHash, long connectionNumber) {
    next.removeOffsetConnectionsByGroupHash(groupHash);
    if (next.getOffsetConnectionsByGroupHashCount() == MAX_GROUP_COUNT) {
      next.removeOffsetConnectionsByGroupHash(
          next.getOffsetConnectionsByGroupHashMap().keySet().iterator().next());
    }
    next.putOffsetConnectionsByGroupHash(groupHash, connectionNumber);
  }

  static TransactionalIdRecord.Builder abortCurrent(TransactionalIdRecord.Builder next) {
    long number = next.getCurrentNumber();
    int lastIndex = next.getAbortsCount() - 1;
    if (lastIndex >= 0
        && !next.getAborts(lastIndex).getIsUnknown()
        && getEnd(next.getAborts(lastIndex)) == number) {
      AbortInterval last = next.getAborts(lastIndex);
      next.setAborts(lastIndex, last.toBuilder().setCount(last.getCount() + 1));
    } else {
      next.addAborts(AbortInterval.newBuilder().setFirstNumber(number).setCount(1));
    }
    return next.setCurrentNumber(number + 1);
  }

  private static long getEnd(AbortInterval interval) {
    return interval.getFirstNumber() + interval.getCount();
  }

  private Failure createFencedFailure(TransactionalProducer producer) {
    return Failures.create(
        ErrorCode.PRODUCER_FENCED,
        "epoch=%d of transactional id %s is fenced by a newer producer, a timeout or an operator"
            .formatted(producer.epoch(), Failures.quoteText(transactionalId)));
  }

  private <T> Transition<T> keepState(Result<T> result) {
    return new Transition<>(this, result);
  }
}
