package io.seglog.client.consumer;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.CodecUnavailableException;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The batches and failures that wait for {@link Consumer#poll}. Batches stay as they arrived until
 * a poll decodes them, because their records can take many times as much memory. Thread-safe.
 */
final class PollBuffer {
  private static final int OBJECT_OVERHEAD_BYTES = 128;
  private static final int MAX_POLL_RECORD_COUNT = 4096;

  /** Discarded entries are removed once they exceed {@code bufferedBytes} divided by this. */
  private static final int DISCARDED_BYTES_DIVISOR = 8;

  /** Holds either a batch, whose records from {@code firstOffset} are new, or a failure. */
  private record Entry(
      Source source, @Nullable BatchView batch, long firstOffset, @Nullable Failure failure) {
    int getSizeBytes() {
      return OBJECT_OVERHEAD_BYTES + (batch == null ? 0 : batch.getSizeBytes());
    }
  }

  /** The position in the first entry's batch, while {@code isCursorOpen}. */
  private final RecordCursor cursor = new RecordCursor();

  private boolean isCursorOpen;

  private final int capacityBytes;
  private final Clock clock;
  private final Runnable fullnessListener;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final Map<TopicRange, Source> sourcesByRange = new HashMap<>();

  /** The size of the entries of open sources. */
  private long bufferedBytes;

  /** The size of the entries of closed sources that are still in {@code entries}. */
  private long discardedBytes;

  private boolean full;
  private boolean closed;

  /** {@code fullnessListener} runs whenever {@link #isFull} changes, and must not block. */
  PollBuffer(int capacityBytes, Clock clock, Runnable fullnessListener) {
    this.capacityBytes = capacityBytes;
    this.clock = clock;
    this.fullnessListener = fullnessListener;
  }

  /** Returns the handler for a new assignment, and discards what the previous one delivers. */
  synchronized RecordHandler openSource(TopicRange range) {
    closeSource(range);
    var source = new Source(range);
    sourcesByRange.put(range, source);
    return source;
  }

  /** Releases the capacity that the assignment of {@code range} uses, as no poll may follow. */
  synchronized void closeSource(TopicRange range) {
    Source source = sourcesByRange.remove(range);
    if (source == null) {
      return;
    }
    source.open = false;
    discardedBytes += source.bufferedBytes;
    addBufferedBytes(source, -source.bufferedBytes);
    // A scan for each source would make the time to unassign many ranges quadratic.
    if (discardedBytes > bufferedBytes / DISCARDED_BYTES_DIVISOR) {
      removeDiscardedEntries();
    }
  }

  synchronized boolean isFull() {
    return full;
  }

  synchronized void close() {
    closed = true;
    entries.clear();
    cursor.close();
    notifyAll();
  }

  /** See {@link Consumer#pollWithGaps}. Without {@code gapEndOffsets}, a gap ends no wait. */
  synchronized List<ConsumerRecord> pollRecords(
      long timeoutNanos, @Nullable Map<TopicRange, Long> gapEndOffsets)
      throws InterruptedException {
    long startNanos = clock.getNanoTime();
    while (!closed) {
      List<ConsumerRecord> records = removeRecords(gapEndOffsets);
      long remainingNanos = timeoutNanos - (clock.getNanoTime() - startNanos);
      if (!records.isEmpty()
          || remainingNanos <= 0
          || (gapEndOffsets != null && !gapEndOffsets.isEmpty())) {
        return records;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return List.of();
  }

  private List<ConsumerRecord> removeRecords(@Nullable Map<TopicRange, Long> gapEndOffsets) {
    List<ConsumerRecord> records = new ArrayList<>();
    long decodedBytes = 0;
    while (!entries.isEmpty()
        && records.size() < MAX_POLL_RECORD_COUNT
        && decodedBytes < capacityBytes) {
      Entry entry = entries.getFirst();
      if (!entry.source().open) {
        removeFirstEntry();
      } else if (gapEndOffsets != null
          && entry.batch() != null
          && entry.batch().getRecordCount() == 0) {
        gapEndOffsets.put(entry.source().range, entry.batch().getEndOffset());
        removeFirstEntry();
      } else if (entry.failure() == null) {
        decodedBytes += decodeNextRecord(entry, records);
      } else if (records.isEmpty()) {
        removeFirstEntry();
        closeSource(entry.source().range);
        throw new AssignmentException(entry.source().range, entry.failure());
      } else {
        break; // The next poll throws the failure, so that these records are not lost.
      }
    }
    return records;
  }

  /** Adds at most one record of the first entry to {@code records}, and returns its size. */
  private long decodeNextRecord(Entry entry, List<ConsumerRecord> records) {
    try {
      if (!isCursorOpen) {
        cursor.openBatch(requireNonNull(entry.batch()));
        isCursorOpen = true;
      }
      if (!cursor.nextRecord()) {
        removeFirstEntry();
      } else if (cursor.getOffset() >= entry.firstOffset()) {
        records.add(
            new ConsumerRecord(
                entry.source().range,
                cursor.getOffset(),
                cursor.getTimestamp(),
                cursor.copyKey(),
                cursor.copyValue(),
                cursor.copyHeaders()));
        return cursor.getContentBytes()
            + OBJECT_OVERHEAD_BYTES * (1L + records.getLast().headers().size());
      }
    } catch (MalformedDataException e) {
      failFirstEntry(ErrorCode.DATA_DAMAGED, e);
    } catch (CodecUnavailableException e) {
      failFirstEntry(ErrorCode.UNSUPPORTED, e);
    } catch (OutOfMemoryError e) {
      // Throwing would discard the records that this poll has decoded, and the next would skip
      // them.
      failFirstEntry(ErrorCode.OVERLOADED, e);
    }
    return 0;
  }

  /** The batch has passed its checksum, so another replica would give the same result. */
  private void failFirstEntry(ErrorCode code, Throwable cause) {
    Source source = removeFirstEntry().source();
    source.failed = true;
    var entry =
        new Entry(source, null, 0, Failures.create(code, String.valueOf(cause.getMessage())));
    entries.addFirst(entry);
    addBufferedBytes(source, entry.getSizeBytes());
  }

  private Entry removeFirstEntry() {
    cursor.close();
    isCursorOpen = false;
    Entry entry = entries.remove();
    if (entry.source().open) {
      addBufferedBytes(entry.source(), -entry.getSizeBytes());
    } else {
      discardedBytes -= entry.getSizeBytes();
    }
    return entry;
  }

  private void removeDiscardedEntries() {
    if (!entries.isEmpty() && !entries.getFirst().source().open) {
      removeFirstEntry(); // Also closes the cursor, which may be inside this entry's batch.
    }
    entries.removeIf(entry -> !entry.source().open);
    discardedBytes = 0;
  }

  private synchronized void addEntry(Entry entry) {
    // An assignment delivers until the event loop has processed its end.
    if (!entry.source().open) {
      return;
    }
    if (entries.isEmpty()) {
      notifyAll();
    }
    entries.add(entry);
    addBufferedBytes(entry.source(), entry.getSizeBytes());
  }

  private void addBufferedBytes(Source source, long sizeBytes) {
    source.bufferedBytes += sizeBytes;
    bufferedBytes += sizeBytes;
    if (full ? bufferedBytes <= capacityBytes / 2 : bufferedBytes >= capacityBytes) {
      full = !full;
      fullnessListener.run();
    }
  }

  private final class Source implements BatchHandler {
    final TopicRange range;
    long bufferedBytes;
    boolean open = true;
    volatile boolean failed;

    Source(TopicRange range) {
      this.range = range;
    }

    @Override
    public boolean addBatch(BatchView batch, long firstOffset) {
      var copy = new BatchView();
      copy.wrapBuffer(
          Unpooled.wrappedBuffer(
              ByteBufUtil.getBytes(batch.getBuffer(), batch.getStartIndex(), batch.getSizeBytes())),
          0);
      addEntry(new Entry(this, copy, firstOffset, null));
      return !failed;
    }

    @Override
    public void onFailure(TopicRange failedRange, Failure failure) {
      addEntry(new Entry(this, null, 0, failure));
    }
  }
}
