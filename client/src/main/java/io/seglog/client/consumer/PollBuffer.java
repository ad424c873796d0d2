package io.seglog.client.consumer;

import static java.util.Objects.requireNonNull;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The records and failures that wait for {@link Consumer#poll}. Thread-safe. */
final class PollBuffer {
  private static final int RECORD_OVERHEAD_BYTES = 128;
  private static final int MAX_POLL_RECORD_COUNT = 4096;

  /** Holds either a record or a failure. */
  private record Entry(
      Source source, int sizeBytes, @Nullable ConsumerRecord record, @Nullable Failure failure) {}

  private final int capacityBytes;
  private final Clock clock;
  private final Runnable fullnessListener;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final Map<TopicRange, Source> sourcesByRange = new HashMap<>();
  private long bufferedBytes;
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

  synchronized void closeSource(TopicRange range) {
    Source source = sourcesByRange.remove(range);
    if (source != null) {
      source.open = false;
    }
  }

  synchronized boolean isFull() {
    return full;
  }

  synchronized void close() {
    closed = true;
    entries.clear();
    notifyAll();
  }

  synchronized List<ConsumerRecord> pollRecords(long timeoutNanos) throws InterruptedException {
    long startNanos = clock.getNanoTime();
    while (!closed) {
      List<ConsumerRecord> records = removeRecords();
      long remainingNanos = timeoutNanos - (clock.getNanoTime() - startNanos);
      if (!records.isEmpty() || remainingNanos <= 0) {
        return records;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return List.of();
  }

  private List<ConsumerRecord> removeRecords() {
    List<ConsumerRecord> records = new ArrayList<>();
    while (!entries.isEmpty() && records.size() < MAX_POLL_RECORD_COUNT) {
      if (entries.getFirst().failure() != null && !records.isEmpty()) {
        break; // The next poll throws the failure, so that these records are not lost.
      }
      Entry entry = entries.remove();
      addBufferedBytes(-entry.sizeBytes());
      if (entry.source().open) {
        if (entry.failure() != null) {
          closeSource(entry.source().range);
          throw new AssignmentException(entry.source().range, entry.failure());
        }
        records.add(requireNonNull(entry.record()));
      }
    }
    return records;
  }

  private synchronized void addEntry(Entry entry) {
    if (entries.isEmpty()) {
      notifyAll();
    }
    entries.add(entry);
    addBufferedBytes(entry.sizeBytes());
  }

  private void addBufferedBytes(int sizeBytes) {
    bufferedBytes += sizeBytes;
    if (full ? bufferedBytes <= capacityBytes / 2 : bufferedBytes >= capacityBytes) {
      full = !full;
      fullnessListener.run();
    }
  }

  private final class Source implements RecordHandler {
    final TopicRange range;
    boolean open = true;

    Source(TopicRange range) {
      this.range = range;
    }

    @Override
    public void onRecord(TopicRange recordRange, RecordCursor cursor) {
      var record =
          new ConsumerRecord(
              recordRange,
              cursor.getOffset(),
              cursor.getTimestamp(),
              cursor.copyKey(),
              cursor.copyValue(),
              cursor.copyHeaders());
      addEntry(new Entry(this, cursor.getContentBytes() + RECORD_OVERHEAD_BYTES, record, null));
    }

    @Override
    public void onFailure(TopicRange failedRange, Failure failure) {
      addEntry(new Entry(this, RECORD_OVERHEAD_BYTES, null, failure));
    }
  }
}
