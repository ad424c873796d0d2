package io.seglog.metadata.hosting.store;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.raft.JournalBatch;
import io.seglog.protocol.message.raft.JournalRecord;
import io.seglog.protocol.message.raft.RaftRecord;
import io.seglog.raft.RecordReplay;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Encodes the blocks of one journal file, each with summaries of the blocks before it. */
final class JournalEncoder {
  /** This many summaries take about half of a sector. */
  private static final int MAX_CUMULATIVE_SUMMARY_COUNT = 32;

  /** In the order in which later blocks repeat them. */
  private final SequencedMap<Integer, JournalRecord> cumulativeSummariesByShard =
      new LinkedHashMap<>();

  /** The next block without its records. */
  private JournalBatch trailer = JournalBatch.newBuilder().setSequence(1).build();

  BlockFile.Payload encodeNextBlock(JournalBatch.Builder batch) {
    JournalBatch block = batch.mergeFrom(trailer).build();
    JournalBatch.Builder next = JournalBatch.newBuilder().setSequence(trailer.getSequence() + 1);
    for (JournalRecord record : batch.getRecordsList()) {
      JournalRecord summary =
          record.toBuilder().setChange(RecordReplay.summarizeRecord(record.getChange())).build();
      next.addPreviousSummaries(summary);
      cumulativeSummariesByShard.merge(
          record.getShardId(), summary, JournalEncoder::mergeSummaries);
    }
    batch.getRecordsList().stream()
        .map(JournalRecord::getShardId)
        .distinct()
        .forEach(next::addPreviousShardIds);
    for (JournalRecord summary :
        cumulativeSummariesByShard.values().stream().limit(MAX_CUMULATIVE_SUMMARY_COUNT).toList()) {
      next.addCumulativeSummaries(summary);
      cumulativeSummariesByShard.putLast(summary.getShardId(), summary);
    }
    trailer = next.build();
    return block::writeTo;
  }

  ByteString encodeTrailer() {
    return trailer.toByteString();
  }

  private static JournalRecord mergeSummaries(JournalRecord earlier, JournalRecord later) {
    RaftRecord.Builder merged = earlier.getChange().toBuilder();
    if (later.getChange().hasHardState()) {
      merged.setHardState(later.getChange().getHardState());
    }
    if (later.getChange().hasBasePosition()) {
      merged.setBasePosition(later.getChange().getBasePosition());
    }
    return earlier.toBuilder().setChange(merged).build();
  }
}
