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
import org.jspecify.annotations.Nullable;

/**
 * Replays a journal. A shard that may have had a record in a damaged block is marked as incomplete.
 * The summaries in later blocks preserve its hard state and its log's end.
 */
final class JournalReplay {
  private final Map<Integer, RecordReplay> replays;
  private final Set<Integer> incompleteShardIds = new TreeSet<>();

  /**
   * The shards with a cumulative summary after the last damage of unknown contents, or null without
   * such damage.
   */
  private @Nullable Set<Integer> summarizedShardIds;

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
      if (!isAttributed
          || replay.incompleteShardIds.contains(entry.getKey())
          || replay.lacksSummary(entry.getKey())) {
        entry.getValue().markIncomplete();
      }
    }
    return isAttributed && !runs.getFirst().damaged();
  }

  /** Returns false if no block follows the last damage. */
  private boolean applyRuns(List<BlockFormat.Contents> runs) throws InvalidProtocolBufferException {
    for (BlockFormat.Contents run : runs) {
      for (ByteString block : run.blocks()) {
        JournalBatch batch = JournalBatch.parseFrom(block);
        if (followsDamage) {
          skipDamagedBatches(batch);
          followsDamage = false;
        }
        applyBatch(batch);
      }
      followsDamage |= run.damaged();
    }
    return !followsDamage;
  }

  private void skipDamagedBatches(JournalBatch nextBatch) {
    long damagedCount = nextBatch.getSequence() - lastSequence - 1;
    if (damagedCount == 1) {
      skipPreviousBatch(nextBatch);
    } else if (damagedCount != 0) {
      summarizedShardIds = new TreeSet<>();
      replays.values().forEach(RecordReplay::skipUnknownRecords);
    }
  }

  private boolean lacksSummary(int shardId) {
    return summarizedShardIds != null && !summarizedShardIds.contains(shardId);
  }

  private RecordReplay createReplay(int shardId) {
    var replay = new RecordReplay();
    if (summarizedShardIds != null) {
      replay.skipUnknownRecords();
    }
    return replay;
  }

  private void skipPreviousBatch(JournalBatch batch) {
    if (batch.getPreviousSummariesCount() == 0) {
      incompleteShardIds.addAll(batch.getPreviousShardIdsList());
    }
    replayRecords(batch.getPreviousSummariesList(), RecordReplay::skipRecord);
  }

  private void applyBatch(JournalBatch batch) {
    // A trailer has no records, and the sequence of the block that would replace it.
    if (batch.getRecordsCount() > 0) {
      lastSequence = batch.getSequence();
    }
    for (JournalRecord summary : batch.getCumulativeSummariesList()) {
      if (summarizedShardIds != null && summarizedShardIds.add(summary.getShardId())) {
        replayRecords(List.of(summary), RecordReplay::skipRecord);
      }
    }
    replayRecords(batch.getRecordsList(), RecordReplay::applyRecord);
  }

  private void replayRecords(
      List<JournalRecord> records, BiConsumer<RecordReplay, RaftRecord> action) {
    for (JournalRecord record : records) {
      if (!incompleteShardIds.contains(record.getShardId())) {
        action.accept(
            replays.computeIfAbsent(record.getShardId(), this::createReplay), record.getChange());
      }
    }
  }
}
