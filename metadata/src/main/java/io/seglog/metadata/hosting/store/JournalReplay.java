package io.seglog.metadata.hosting.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.raft.JournalBatch;
import io.seglog.protocol.message.raft.JournalRecord;
import io.seglog.raft.RecordReplay;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Replays a journal. A shard that may have had a record in a damaged block keeps only its earlier
 * records, and is marked as incomplete.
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
          incompleteShardIds.addAll(batch.getPreviousShardIdsList());
          followsDamage = false;
        }
        applyBatch(batch);
      }
      followsDamage |= run.damaged();
    }
    return !followsDamage;
  }

  private void applyBatch(JournalBatch batch) {
    lastSequence = batch.getSequence();
    for (JournalRecord record : batch.getRecordsList()) {
      if (!incompleteShardIds.contains(record.getShardId())) {
        replays
            .computeIfAbsent(record.getShardId(), _ -> new RecordReplay())
            .applyRecord(record.getChange());
      }
    }
  }
}
