package io.seglog.raft;

import io.seglog.protocol.message.raft.RaftRecord;
import java.util.List;
import java.util.stream.Stream;

/** The immutable durable contents of one member's disk. */
record TestDisk(List<RaftRecord> records, RaftSnapshot snapshot) {
  static TestDisk fromState(StoredState state) {
    return new TestDisk(List.of(state.checkpoint()), state.snapshot());
  }

  TestDisk withRecord(RaftRecord record) {
    return new TestDisk(Stream.concat(records.stream(), Stream.of(record)).toList(), snapshot);
  }

  TestDisk withSnapshot(RaftSnapshot newSnapshot) {
    return new TestDisk(records, newSnapshot);
  }

  /** Returns the result of a recovery that found the record at {@code recordIndex} damaged. */
  TestDisk withDamagedRecord(int recordIndex) {
    RecordReplay replay = replayRecords(recordIndex);
    replay.markIncomplete();
    return fromState(replay.finishReplay(snapshot));
  }

  /** Like {@link #withDamagedRecord}, if that record's summary and the later records are intact. */
  TestDisk withSkippedRecord(int recordIndex) {
    RecordReplay replay = replayRecords(recordIndex);
    replay.skipRecord(RecordReplay.summarizeRecord(records.get(recordIndex)));
    records.subList(recordIndex + 1, records.size()).forEach(replay::applyRecord);
    return fromState(replay.finishReplay(snapshot));
  }

  StoredState readState() {
    return replayRecords(records.size()).finishReplay(snapshot);
  }

  private RecordReplay replayRecords(int count) {
    var replay = new RecordReplay(snapshot.getLastIndex());
    records.subList(0, count).forEach(replay::applyRecord);
    return replay;
  }
}
