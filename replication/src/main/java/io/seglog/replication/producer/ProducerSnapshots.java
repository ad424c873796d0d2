package io.seglog.replication.producer;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ProducerCheckpoint;
import io.seglog.protocol.message.ProducerEntry;
import io.seglog.protocol.message.ProducerSnapshot;
import io.seglog.protocol.message.RangeState;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a {@link ProducerTable} and the {@link ProducerSnapshot} that a seal stores in
 * the shard. It creates no message objects, which took a third of a recovery's CPU time.
 */
public final class ProducerSnapshots {
  /**
   * Size of an entry whose fields all have their greatest values, for batches that passed
   * validation. It is below 128, so each length prefix is one byte.
   */
  private static final int MAX_ENTRY_BYTES = 91;

  /** A larger table omits its timestamps, so that they cannot make it too large for a seal. */
  private static final int MAX_TIMESTAMPED_PRODUCER_COUNT = 12_000;

  private ProducerSnapshots() {}

  /** Returns the producer state at the sealed end of a range. */
  public static ProducerTable restoreTable(RangeState state, int nowSeconds) {
    ProducerTable table = decodeSnapshot(state.getProducerState(), nowSeconds);
    if (state.getProducerState().isEmpty() && state.getSealedEndOffset() > 0) {
      table.markIncomplete();
    }
    table.setTransactions(restoreTransactions(state, nowSeconds));
    return table;
  }

  /** Returns the transactions at the sealed end of a range, or null if it has none. */
  public static @Nullable TransactionTable restoreTransactions(RangeState state, int nowSeconds) {
    return state.hasTransactions()
        ? new TransactionTable(state.getTransactions(), nowSeconds)
        : null;
  }

  public static ProducerTable restoreCheckpoint(ProducerCheckpoint checkpoint, int nowSeconds) {
    ProducerTable table = decodeSnapshot(checkpoint.getProducerState(), nowSeconds);
    if (checkpoint.hasTransactions()) {
      table.setTransactions(new TransactionTable(checkpoint.getTransactions(), nowSeconds));
    }
    return table;
  }

  public static ProducerTable decodeSnapshot(ByteString snapshot, int nowSeconds) {
    var table = new ProducerTable();
    try {
      table.ensureCapacity(countFields(snapshot.newCodedInput()));
      CodedInputStream input = snapshot.newCodedInput();
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        int fieldNumber = WireFormat.getTagFieldNumber(tag);
        if (fieldNumber == ProducerSnapshot.PRODUCERS_FIELD_NUMBER) {
          readEntry(input, table, nowSeconds);
        } else if (fieldNumber != ProducerSnapshot.INCOMPLETE_FIELD_NUMBER) {
          input.skipField(tag);
        } else if (input.readBool()) {
          table.markIncomplete();
        }
      }
    } catch (IOException e) {
      throw createMalformedError(snapshot, e);
    }
    return table;
  }

  /** {@code table} is the producer state at {@code endOffset}. */
  public static ProducerCheckpoint createCheckpoint(
      SegmentId segmentId, long endOffset, ProducerTable table, int nowSeconds) {
    var checkpoint = ProducerCheckpoint.newBuilder();
    TransactionTable transactions = table.getTransactions();
    if (transactions != null) {
      checkpoint.setTransactions(transactions.createSnapshot(endOffset, nowSeconds));
    }
    return checkpoint
        .setSegment(segmentId.toKey())
        .setEndOffset(endOffset)
        .setProducerState(encodeSnapshot(table, nowSeconds))
        .build();
  }

  public static ByteString encodeSnapshot(ProducerTable table, int nowSeconds) {
    var bytes = new byte[(table.getProducerCount() + 1) * MAX_ENTRY_BYTES];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      if (table.isIncomplete()) {
        output.writeBool(ProducerSnapshot.INCOMPLETE_FIELD_NUMBER, true);
      }
      for (int entry : table.listEntries()) {
        writeEntry(output, bytes, table, entry, nowSeconds);
      }
    } catch (IOException e) {
      throw new AssertionError("an entry exceeds MAX_ENTRY_BYTES=" + MAX_ENTRY_BYTES, e);
    }
    return ByteString.copyFrom(bytes, 0, output.getTotalBytesWritten());
  }

  /** Returns the number of producers in {@code snapshot}, or one more, without decoding them. */
  public static int estimateProducerCount(ByteString snapshot) {
    try {
      return countFields(snapshot.newCodedInput());
    } catch (IOException e) {
      throw createMalformedError(snapshot, e);
    }
  }

  private static AssertionError createMalformedError(ByteString snapshot, IOException cause) {
    return new AssertionError(
        "producer snapshot with sizeBytes=" + snapshot.size() + " is malformed", cause);
  }

  private static int countFields(CodedInputStream input) throws IOException {
    int count = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      input.skipField(tag);
      count++;
    }
    return count;
  }

  private static void writeEntry(
      CodedOutputStream output, byte[] bytes, ProducerTable table, int entry, int nowSeconds)
      throws IOException {
    int entryIndex = beginField(output, ProducerSnapshot.PRODUCERS_FIELD_NUMBER);
    output.writeSFixed64(ProducerEntry.PRODUCER_ID_FIELD_NUMBER, table.getProducerId(entry));
    if (table.getEpoch(entry) != 0) {
      output.writeInt32(ProducerEntry.EPOCH_FIELD_NUMBER, table.getEpoch(entry));
    }
    output.writeInt32(ProducerEntry.NEXT_SEQUENCE_FIELD_NUMBER, table.getNextSequence(entry));
    output.writeInt32(
        ProducerEntry.IDLE_SECONDS_FIELD_NUMBER, nowSeconds - table.getAppendSeconds(entry));
    if (table.getProducerCount() <= MAX_TIMESTAMPED_PRODUCER_COUNT
        && table.getMaxTimestamp(entry) != RetainedBatches.UNKNOWN_TIMESTAMP) {
      output.writeInt64(ProducerEntry.MAX_TIMESTAMP_FIELD_NUMBER, table.getMaxTimestamp(entry));
    }
    int countsIndex = beginField(output, ProducerEntry.RECORD_COUNTS_FIELD_NUMBER);
    for (int i = table.getBatchCount(entry) - 1; i >= 0; i--) {
      output.writeInt32NoTag(table.getRecordCount(entry, i));
    }
    endField(output, bytes, countsIndex);
    int deltasIndex = beginField(output, ProducerEntry.OFFSET_DELTAS_FIELD_NUMBER);
    long previousOffset = 0;
    for (int i = table.getBatchCount(entry) - 1; i >= 0; i--) {
      long offset = table.getBaseOffset(entry, i);
      output.writeInt64NoTag(offset - previousOffset);
      previousOffset = offset;
    }
    endField(output, bytes, deltasIndex);
    endField(output, bytes, entryIndex);
  }

  /** Starts a length-delimited field, and returns the index of its content. */
  private static int beginField(CodedOutputStream output, int fieldNumber) throws IOException {
    output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    output.writeUInt32NoTag(0);
    return output.getTotalBytesWritten();
  }

  private static void endField(CodedOutputStream output, byte[] bytes, int contentIndex) {
    bytes[contentIndex - 1] = (byte) (output.getTotalBytesWritten() - contentIndex);
  }

  private static void readEntry(CodedInputStream input, ProducerTable table, int nowSeconds)
      throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    long producerId = 0;
    int epoch = 0;
    int sequence = 0;
    int idleSeconds = 0;
    int batchCount = 0;
    long maxTimestamp = RetainedBatches.UNKNOWN_TIMESTAMP;
    var recordCounts = new long[ProducerTable.RETAINED_BATCH_COUNT];
    var offsetDeltas = new long[ProducerTable.RETAINED_BATCH_COUNT];
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case ProducerEntry.PRODUCER_ID_FIELD_NUMBER -> producerId = input.readSFixed64();
        case ProducerEntry.EPOCH_FIELD_NUMBER -> epoch = input.readInt32();
        case ProducerEntry.NEXT_SEQUENCE_FIELD_NUMBER -> sequence = input.readInt32();
        case ProducerEntry.IDLE_SECONDS_FIELD_NUMBER -> idleSeconds = input.readInt32();
        case ProducerEntry.MAX_TIMESTAMP_FIELD_NUMBER -> maxTimestamp = input.readInt64();
        case ProducerEntry.RECORD_COUNTS_FIELD_NUMBER ->
            batchCount = readPackedValues(input, recordCounts);
        case ProducerEntry.OFFSET_DELTAS_FIELD_NUMBER -> readPackedValues(input, offsetDeltas);
        default -> input.skipField(tag);
      }
    }
    input.popLimit(outerLimit);
    for (int i = 0; i < batchCount; i++) {
      sequence -= (int) recordCounts[i];
    }
    int entry = table.prepareEntry(producerId, (short) epoch, sequence, nowSeconds - idleSeconds);
    table.raiseMaxTimestamp(entry, maxTimestamp);
    long offset = 0;
    for (int i = 0; i < batchCount; i++) {
      offset += offsetDeltas[i];
      table.addBatch(entry, (int) recordCounts[i], offset);
    }
  }

  /** Reads a packed field into {@code values}, and returns its element count. */
  private static int readPackedValues(CodedInputStream input, long[] values) throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    int count = 0;
    while (!input.isAtEnd()) {
      values[count++] = input.readInt64();
    }
    input.popLimit(outerLimit);
    return count;
  }
}
