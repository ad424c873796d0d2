package io.seglog.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.protocol.message.NumberEvidence;
import io.seglog.protocol.message.RangeTransactions;
import io.seglog.protocol.message.TransactionEntry;
import io.seglog.protocol.message.TransactionEntryList;
import io.seglog.protocol.message.TransactionOutcome;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Collects what ranges remember of the transactions of the ids with certain hashes. */
public final class EvidenceCollector {
  private final Set<Integer> idHashes;
  private final Set<NumberEvidence> evidence = new LinkedHashSet<>();

  public EvidenceCollector(Collection<Integer> idHashes) {
    this.idHashes = Set.copyOf(idHashes);
  }

  /** Returns the number of entries that {@code range} has. */
  public int addRange(RangeTransactions range) {
    List<TransactionEntry> closedEntries;
    try {
      closedEntries = TransactionEntryList.parseFrom(range.getClosedEntries()).getEntriesList();
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("closed_entries of a range are malformed", e);
    }
    range
        .getOpenEntriesList()
        .forEach(entry -> addEntry(entry, TransactionOutcome.TRANSACTION_OPEN));
    closedEntries.forEach(entry -> addEntry(entry, describeClosedEntry(entry)));
    return range.getOpenEntriesCount() + closedEntries.size();
  }

  public void addOutcome(long producerId, long number, TransactionOutcome outcome) {
    int hash = TransactionNumbers.getHash(producerId);
    if (idHashes.contains(hash)) {
      evidence.add(
          NumberEvidence.newBuilder()
              .setIdHash(hash)
              .setNumber(number)
              .setOutcome(outcome)
              .build());
    }
  }

  public List<NumberEvidence> listEvidence() {
    return List.copyOf(evidence);
  }

  private void addEntry(TransactionEntry entry, TransactionOutcome outcome) {
    addOutcome(entry.getProducerId(), entry.getNumber(), outcome);
    if (entry.hasCommitDistance()) {
      addOutcome(
          entry.getProducerId(),
          entry.getNumber() - entry.getCommitDistance(),
          TransactionOutcome.TRANSACTION_COMMITTED);
    }
  }

  /** An entry without a distance may be a commit that an earlier release has sealed. */
  private static TransactionOutcome describeClosedEntry(TransactionEntry entry) {
    if (!entry.hasCommitDistance()) {
      return TransactionOutcome.TRANSACTION_UNKNOWN;
    }
    return entry.getCommitDistance() == 0
        ? TransactionOutcome.TRANSACTION_COMMITTED
        : TransactionOutcome.TRANSACTION_ABORTED;
  }
}
