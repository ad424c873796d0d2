package io.seglog.raft;

import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.HardState;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.protocol.message.raft.RaftRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The entries after a base position, in memory, with an index of their configurations. */
final class RaftLog {
  /** Approximate heap cost of an entry beyond its encoded size. */
  private static final int ENTRY_OVERHEAD_BYTES = 96;

  /** {@code cumulativeBytes} is the size of all entries up to and including this one. */
  private record Slot(RaftEntry entry, long cumulativeBytes) {}

  final RejoinIndex rejoins = new RejoinIndex();

  private final List<Slot> slots = new ArrayList<>();
  private final NavigableMap<Long, Configuration> configurationsByIndex = new TreeMap<>();
  private LogPosition basePosition = LogPositions.ZERO;
  private long baseCumulativeBytes;

  RaftLog() {
    configurationsByIndex.put(0L, Configuration.getDefaultInstance());
  }

  long getBaseIndex() {
    return basePosition.getIndex();
  }

  long getLastIndex() {
    return getBaseIndex() + slots.size();
  }

  LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  /** Requires {@code index} in [base index, last index]. */
  LogPosition getPosition(long index) {
    return LogPositions.create(getTerm(index), index);
  }

  /** Requires {@code index} in [base index, last index]. */
  long getTerm(long index) {
    return index == getBaseIndex() ? basePosition.getTerm() : getEntry(index).getTerm();
  }

  RaftEntry getEntry(long index) {
    return getSlot(index).entry();
  }

  boolean containsPosition(LogPosition position) {
    long index = position.getIndex();
    return index >= getBaseIndex()
        && index <= getLastIndex()
        && getTerm(index) == position.getTerm();
  }

  /** Returns the size of the retained entries in (afterIndex, throughIndex]. */
  long getSizeBytes(long afterIndex, long throughIndex) {
    return getCumulativeBytes(throughIndex) - getCumulativeBytes(afterIndex);
  }

  /**
   * Returns the end of a batch after {@code afterIndex}. Only its first entry may exceed {@code
   * maxBytes}.
   */
  long findBatchEndIndex(long afterIndex, long maxBytes) {
    long endIndex = Math.min(afterIndex + 1, getLastIndex());
    while (endIndex < getLastIndex() && getSizeBytes(afterIndex, endIndex + 1) <= maxBytes) {
      endIndex++;
    }
    return endIndex;
  }

  /** Returns the newest configuration, committed or not. */
  Configuration getConfiguration() {
    return configurationsByIndex.lastEntry().getValue();
  }

  long getConfigurationIndex() {
    return configurationsByIndex.lastKey();
  }

  Configuration getConfigurationAt(long index) {
    return Objects.requireNonNull(configurationsByIndex.floorEntry(index)).getValue();
  }

  /** Returns the entries in (afterIndex, throughIndex]. */
  List<RaftEntry> listEntries(long afterIndex, long throughIndex) {
    List<RaftEntry> entries = new ArrayList<>();
    for (long index = afterIndex + 1; index <= throughIndex; index++) {
      entries.add(getEntry(index));
    }
    return entries;
  }

  void appendEntry(RaftEntry entry) {
    long startBytes = getCumulativeBytes(getLastIndex());
    slots.add(new Slot(entry, startBytes + entry.getSerializedSize() + ENTRY_OVERHEAD_BYTES));
    if (entry.hasConfiguration()) {
      configurationsByIndex.put(getLastIndex(), entry.getConfiguration());
    } else if (entry.hasRejoin()) {
      rejoins.addRejoin(getLastIndex(), entry.getRejoin());
    }
  }

  void truncateAfter(long index) {
    slots.subList(countSlotsThrough(index), slots.size()).clear();
    configurationsByIndex.tailMap(index, false).clear();
    rejoins.truncateAfter(index);
  }

  /** Discards the entries through {@code index}, which becomes the base. */
  void compactThrough(long index) {
    LogPosition position = getPosition(index);
    baseCumulativeBytes = getCumulativeBytes(index);
    configurationsByIndex.headMap(configurationsByIndex.floorKey(index)).clear();
    rejoins.compactThrough(index, getConfigurationAt(index));
    slots.subList(0, countSlotsThrough(index)).clear();
    basePosition = position;
  }

  /** Discards all entries, and continues after {@code position}. */
  void resetTo(LogPosition position, Configuration configuration) {
    slots.clear();
    configurationsByIndex.clear();
    configurationsByIndex.put(position.getIndex(), configuration);
    rejoins.clearRejoins();
    basePosition = position;
  }

  /** Discards all entries, and continues after {@code snapshot}. */
  void resetTo(RaftSnapshot snapshot) {
    resetTo(snapshot.lastPosition(), snapshot.configuration());
    snapshot.rejoins().forEach(rejoin -> rejoins.addRejoin(snapshot.getLastIndex(), rejoin));
  }

  /** Returns a record that replaces all earlier records. */
  RaftRecord createCheckpoint(HardState hardState) {
    return toRecord().setHardState(hardState).build();
  }

  RaftRecord.Builder toRecord() {
    return RaftRecord.newBuilder()
        .setBasePosition(basePosition)
        .setFirstIndex(getBaseIndex() + 1)
        .addAllEntries(listEntries(getBaseIndex(), getLastIndex()));
  }

  private long getCumulativeBytes(long index) {
    return index <= getBaseIndex() ? baseCumulativeBytes : getSlot(index).cumulativeBytes();
  }

  private Slot getSlot(long index) {
    return slots.get(countSlotsThrough(index) - 1);
  }

  private int countSlotsThrough(long index) {
    return Math.toIntExact(index - getBaseIndex());
  }
}
