package io.seglog.metadata.hosting.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.raft.JournalBatch;
import io.seglog.protocol.message.raft.JournalRecord;
import io.seglog.protocol.message.raft.RaftRecord;
import io.seglog.raft.RecordReplay;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Replays a journal. A shard that may have had a record in a damaged block keeps only its earlier
 * entries, and is marked as incomplete. The next block's summaries preserve its hard state.
 */
final class JournalReplay {
  private final Map<Integer, RecordReplay> replays;
  private final Set<Integer> incompleteShardIds = new TreeSet<>();
  private long lastSequence;
  private boolean followsDamage;

  private JournalReplay(Map<Integer, RecordReplay> replays) {
    this.replays = replays;
  }

  /** Adds the records to {@code replays}, and returns false if synced records are missing. */
  static boolean replayRuns(List<BlockFormat.Contents> runs, Map<Integer, RecordReplay> replays) {
    var replay = new JournalReplay(replays);
    boolean isAttributed;
    try {
      isAttributed = replay.applyRuns(runs);
    } catch (InvalidProtocolBufferException | MalformedDataException e) {
      isAttributed = false;
    }
    for (Map.Entry<Integer, RecordReplay> entry : replays.entrySet()) {
      if (!isAttributed || replay.incompleteShardIds.contains(entry.getKey())) {
        entry.getValue().markIncomplete();
      }
    }
    return isAttributed && !runs.getFirst().damaged();
  }

  /** Stops and returns false at damage whose shards are unknown. */
  private boolean applyRuns(List<BlockFormat.Contents> runs) throws InvalidProtocolBufferException {
    for (BlockFormat.Contents run : runs) {
      for (ByteString block : run.blocks()) {
        JournalBatch batch = JournalBatch.parseFrom(block);
        if (followsDamage) {
          if (batch.getSequence() != lastSequence + 2) {
            return false;
          }
          skipPreviousBatch(batch);
          followsDamage = false;
        }
        applyBatch(batch);
      }
      followsDamage |= run.damaged();
    }
    return !followsDamage;
  }

  private void skipPreviousBatch(JournalBatch batch) {
    if (batch.getPreviousSummariesCount() == 0) {
      incompleteShardIds.addAll(batch.getPreviousShardIdsList());
    }
    replayRecords(batch.getPreviousSummariesList(), RecordReplay::skipRecord);
  }

  private void applyBatch(JournalBatch batch) {
    lastSequence = batch.getSequence();
    replayRecords(batch.getRecordsList(), RecordReplay::applyRecord);
  }

  private void replayRecords(
      List<JournalRecord> records, BiConsumer<RecordReplay, RaftRecord> action) {
    for (JournalRecord record : records) {
      if (!incompleteShardIds.contains(record.getShardId())) {
        action.accept(
            replays.computeIfAbsent(record.getShardId(), _ -> new RecordReplay()),
            record.getChange());
      }
    }
  }
}
