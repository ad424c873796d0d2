package io.seglog.metadata.state;

import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.PendingOffsets;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.shard.GroupRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The offsets of one group and topic that wait for the outcomes of their transactions. */
final class PendingOffsetList {
  /** Only a request that has overtaken its register read needs these, so a few suffice. */
  private static final int MAX_ENDED_COUNT = 256;

  static final int TRANSACTION_SIZE_BYTES = 160;

  /** In the order of their writes. None is empty. */
  private final List<PendingOffsets> writes = new ArrayList<>(0);

  /** Each producer's highest number with an outcome, the least recently ended first. */
  private final SequencedMap<Long, Long> endedNumbersByProducerId = new LinkedHashMap<>(0);

  private long writeBytes;

  PendingOffsetList(GroupRecord record) {
    record.getPendingOffsetsList().forEach(this::appendWrite);
    record
        .getEndedTransactionsList()
        .forEach(ended -> endedNumbersByProducerId.put(ended.getProducerId(), ended.getNumber()));
  }

  static long estimateSizeBytes(PendingOffsets write) {
    return TRANSACTION_SIZE_BYTES
        + write.getOffsetsList().stream()
            .mapToLong(offset ->
                GroupEntry.estimateSizeBytes(offset) + GroupEntry.estimateEncodingBytes(offset))
            .sum();
  }

  long getSizeBytes() {
    return writeBytes + (long) TRANSACTION_SIZE_BYTES * endedNumbersByProducerId.size();
  }

  /** Excludes the ended transactions. */
  long getWriteBytes() {
    return writeBytes;
  }

  int getEndedCount() {
    return endedNumbersByProducerId.size();
  }

  void removeOldestEnded() {
    endedNumbersByProducerId.pollFirstEntry();
  }

  /** Returns the size of the writes that {@code newWrites} end, or replace in all their ranges. */
  long computeReplacedBytes(List<PendingOffsets> newWrites) {
    return writes.stream()
        .filter(write -> newWrites.stream().anyMatch(newWrite -> isReplacedBy(write, newWrite)))
        .mapToLong(PendingOffsetList::estimateSizeBytes)
        .sum();
  }

  Stream<CommittedOffset> streamOffsets() {
    return writes.stream().flatMap(write -> write.getOffsetsList().stream());
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  List<TransactionKey> listTransactions() {
    return writes.stream().map(PendingOffsets::getTransaction).distinct().toList();
  }

  /** Returns the pending transactions of the same producer that {@code write} reports committed. */
  List<TransactionKey> listCommittedPredecessors(PendingOffsets write) {
    return writes.stream()
        .map(PendingOffsets::getTransaction)
        .filter(transaction -> isCommittedPredecessor(transaction, write))
        .distinct()
        .toList();
  }

  List<Integer> listRangeIndexes() {
    return streamOffsets().map(CommittedOffset::getRangeIndex).distinct().sorted().toList();
  }

  /**
   * Ignores a transaction that has ended, and the ranges that it has written on a later connection.
   * Their commit would restore older offsets.
   */
  void addWrite(PendingOffsets write) {
    TransactionKey transaction = write.getTransaction();
    Set<Integer> supersededIndexes =
        collectRangeIndexes(
            writes.stream()
                .filter(other ->
                    other.getConnectionNumber() > write.getConnectionNumber()
                        && other.getTransaction().equals(transaction))
                .flatMap(other -> other.getOffsetsList().stream())
                .toList());
    List<CommittedOffset> offsets = listOtherOffsets(write, supersededIndexes);
    if (!offsets.isEmpty() && !hasEnded(transaction)) {
      removeRanges(offsets, writes.size(), transaction::equals);
      appendWrite(write.toBuilder().clearOffsets().addAllOffsets(offsets).build());
    }
  }

  /** Drops the pending offsets that the committed {@code offsets} supersede. */
  void removeRanges(List<CommittedOffset> offsets) {
    removeRanges(offsets, writes.size(), _ -> true);
  }

  /** Removes the transaction, and returns the offsets that it commits. */
  List<CommittedOffset> endTransaction(TransactionKey transaction, boolean commits) {
    var committedOffsets = new ArrayList<CommittedOffset>();
    for (int index = findWrite(transaction); index >= 0; index = findWrite(transaction)) {
      PendingOffsets write = writes.remove(index);
      writeBytes -= estimateSizeBytes(write);
      if (commits) {
        committedOffsets.addAll(write.getOffsetsList());
        removeRanges(write.getOffsetsList(), index, _ -> true);
      }
    }
    long producerId = transaction.getProducerId();
    endedNumbersByProducerId.putLast(
        producerId,
        Math.max(transaction.getNumber(), endedNumbersByProducerId.getOrDefault(producerId, -1L)));
    if (endedNumbersByProducerId.size() > MAX_ENDED_COUNT) {
      removeOldestEnded();
    }
    return committedOffsets;
  }

  GroupRecord.Builder writeTo(GroupRecord.Builder record) {
    endedNumbersByProducerId.forEach((producerId, number) ->
        record.addEndedTransactionsBuilder().setProducerId(producerId).setNumber(number));
    return record.addAllPendingOffsets(writes);
  }

  /** A producer writes for a higher number only after the lower one is decided. */
  private boolean hasEnded(TransactionKey transaction) {
    return transaction.getNumber()
            <= endedNumbersByProducerId.getOrDefault(transaction.getProducerId(), -1L)
        || writes.stream()
            .map(PendingOffsets::getTransaction)
            .anyMatch(other ->
                other.getProducerId() == transaction.getProducerId()
                    && other.getNumber() > transaction.getNumber());
  }

  private int findWrite(TransactionKey transaction) {
    return IntStream.range(0, writes.size())
        .filter(index -> writes.get(index).getTransaction().equals(transaction))
        .findFirst()
        .orElse(-1);
  }

  private void appendWrite(PendingOffsets write) {
    writes.add(write);
    writeBytes += estimateSizeBytes(write);
  }

  /** Removes the ranges of {@code offsets} from the selected writes before {@code endIndex}. */
  private void removeRanges(
      List<CommittedOffset> offsets, int endIndex, Predicate<TransactionKey> selector) {
    if (endIndex == 0) {
      return;
    }
    Set<Integer> rangeIndexes = collectRangeIndexes(offsets);
    for (int index = endIndex - 1; index >= 0; index--) {
      PendingOffsets write = writes.get(index);
      if (!selector.test(write.getTransaction())) {
        continue;
      }
      List<CommittedOffset> remaining = listOtherOffsets(write, rangeIndexes);
      if (remaining.isEmpty()) {
        writeBytes -= estimateSizeBytes(writes.remove(index));
      } else if (remaining.size() < write.getOffsetsCount()) {
        writes.set(index, write.toBuilder().clearOffsets().addAllOffsets(remaining).build());
        writeBytes += estimateSizeBytes(writes.get(index)) - estimateSizeBytes(write);
      }
    }
  }

  private static boolean isCommittedPredecessor(TransactionKey transaction, PendingOffsets write) {
    TransactionKey successor = write.getTransaction();
    return transaction.getProducerId() == successor.getProducerId()
        && transaction.getNumber() < successor.getNumber()
        && transaction.getNumber() >= successor.getNumber() - write.getCommittedPredecessorCount();
  }

  private static boolean isReplacedBy(PendingOffsets write, PendingOffsets newWrite) {
    return isCommittedPredecessor(write.getTransaction(), newWrite)
        || (write.getTransaction().equals(newWrite.getTransaction())
            && listOtherOffsets(write, collectRangeIndexes(newWrite.getOffsetsList())).isEmpty());
  }

  private static List<CommittedOffset> listOtherOffsets(
      PendingOffsets write, Set<Integer> rangeIndexes) {
    return write.getOffsetsList().stream()
        .filter(offset -> !rangeIndexes.contains(offset.getRangeIndex()))
        .toList();
  }

  private static Set<Integer> collectRangeIndexes(List<CommittedOffset> offsets) {
    return offsets.stream().map(CommittedOffset::getRangeIndex).collect(Collectors.toSet());
  }
}
