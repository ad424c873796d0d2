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
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Replays a journal. A shard that may have had a record in a damaged block is marked as incomplete.
 * The summaries in later blocks preserve its hard state and its log's end.
 */
final class JournalReplay implements BlockFormat.RunConsumer {
  private final Map<Integer, RecordReplay> replays;
  private final IntToLongFunction snapshotIndexByShard;
  private final Set<Integer> incompleteShardIds = new TreeSet<>();

  /**
   * The shards with a cumulative summary after the last damage of unknown contents, or null without
   * such damage.
   */
  private @Nullable Set<Integer> summarizedShardIds;

  private long lastSequence;
  private boolean followsDamage;
  private boolean damaged;
  private boolean malformed;

  /**
   * Adds the records to {@code replays}. {@code snapshotIndexByShard} returns the last index of a
   * shard's intact snapshot, or 0.
   */
  JournalReplay(Map<Integer, RecordReplay> replays, IntToLongFunction snapshotIndexByShard) {
    this.replays = replays;
    this.snapshotIndexByShard = snapshotIndexByShard;
  }

  @Override
  public void acceptBlock(ByteString block) {
    if (malformed) {
      return;
    }
    try {
      JournalBatch batch = JournalBatch.parseFrom(block);
      if (followsDamage) {
        skipDamagedBatches(batch);
        followsDamage = false;
      }
      applyBatch(batch);
    } catch (InvalidProtocolBufferException | MalformedDataException e) {
      malformed = true;
    }
  }

  @Override
  public void acceptDamage() {
    damaged = true;
    followsDamage = true;
  }

  /** Call it after the last block. Returns false if synced records are missing. */
  boolean finishReplay() {
    // Only a block after the last damage identifies the affected shards.
    boolean isAttributed = !malformed && !followsDamage;
    for (Map.Entry<Integer, RecordReplay> entry : replays.entrySet()) {
      if (!isAttributed
          || incompleteShardIds.contains(entry.getKey())
          || lacksSummary(entry.getKey())) {
        entry.getValue().markIncomplete();
      }
    }
    return isAttributed && !damaged;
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
    var replay = new RecordReplay(snapshotIndexByShard.applyAsLong(shardId));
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
