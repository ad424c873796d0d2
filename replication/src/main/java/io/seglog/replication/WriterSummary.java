package io.seglog.replication;

/**
 * Who appends to a range. A writer is a positive hash of {@link AppendOptions#writerKey}. Ranges
 * with the same writers have the same minimum, on whichever brokers they are.
 *
 * @param minWriter the least writer seen so far, or {@link #NO_WRITER}
 * @param confirmedMinWriter a minimum that has recurred so often that no lesser one is likely to be
 *     active, or {@link #NO_WRITER}
 * @param lastWriter the writer of the latest batch
 * @param batchCount the batches that the summary covers
 * @param writerCount the distinct writers; too low if there are more than a few, and at most 64
 * @param nearby whether the least writer is known to be in this broker's data center
 */
public record WriterSummary(
    long minWriter,
    long confirmedMinWriter,
    long lastWriter,
    long batchCount,
    int writerCount,
    boolean nearby) {
  public static final long NO_WRITER = 0;
}
