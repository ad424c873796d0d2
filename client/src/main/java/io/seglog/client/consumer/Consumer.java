package io.seglog.client.consumer;

import static java.util.Objects.requireNonNull;

import io.seglog.client.common.ClientLoop;
import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.message.Failure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads assigned ranges. Thread-safe.
 *
 * <p>Each range is delivered in offset order, without omissions or duplicates, and only committed
 * records with a valid checksum are delivered. The consumer retries through broker failures for as
 * long as a range is assigned. A failure that a retry cannot fix, such as a deleted topic or an
 * offset that retention has removed, ends that assignment; the consumer never skips a record by
 * itself. It crosses offsets that hold no record, which compaction or an unclean seal has left.
 */
public final class Consumer implements ClientLoop.Resource {
  private final ClientLoop loop;
  private final ConsumerConfig config;
  private final PollBuffer buffer;
  private @Nullable ConsumerCore core;
  private boolean closed;

  /** Use {@code SeglogClient.createConsumer}. */
  public Consumer(ClientLoop loop, ConsumerConfig config) {
    this.loop = loop;
    this.config = config;
    buffer =
        new PollBuffer(
            config.bufferBytes(), loop.getClock(), () -> loop.execute(this::applyBackpressure));
    loop.addResource(this);
  }

  /**
   * Starts reading {@code range} at {@code position}, for {@link #poll}. For an assigned range this
   * is a seek: no later poll returns a record of the earlier assignment.
   */
  public synchronized void assign(TopicRange range, StartPosition position) {
    startAssignment(range, position, buffer.openSource(range));
  }

  /**
   * Starts reading {@code range}, and passes its records to {@code handler} without copying them.
   * The handler runs on the client's event loop, so a slow handler delays the whole client.
   */
  public synchronized void assign(TopicRange range, StartPosition position, RecordHandler handler) {
    buffer.closeSource(range);
    startAssignment(range, position, requireNonNull(handler, "handler"));
  }

  /**
   * Stops reading {@code range}. No later poll returns its records. A handler may be called until
   * the event loop has processed the request.
   */
  public synchronized void unassign(TopicRange range) {
    buffer.closeSource(requireNonNull(range, "range"));
    loop.execute(() -> {
      if (core != null) {
        core.unassign(range);
      }
    });
  }

  /**
   * Returns the next records, waiting up to {@code timeout} for the first. The list is empty after
   * the timeout, and once the consumer is closed.
   *
   * @throws AssignmentException once for each assignment that has failed, after its last record
   * @throws SeglogException if the thread is interrupted
   */
  public List<ConsumerRecord> poll(Duration timeout) {
    return pollBuffer(timeout, null);
  }

  /**
   * Like {@link #poll}, but also returns once it has crossed a batch of offsets without records. It
   * puts the end of each range's last such batch in {@code gapEndOffsets}, which must be empty.
   */
  public List<ConsumerRecord> pollWithGaps(Duration timeout, Map<TopicRange, Long> gapEndOffsets) {
    return pollBuffer(timeout, gapEndOffsets);
  }

  private List<ConsumerRecord> pollBuffer(
      Duration timeout, @Nullable Map<TopicRange, Long> gapEndOffsets) {
    loop.requireOtherThread();
    try {
      return buffer.pollRecords(Math.max(0, TimeUnit.NANOSECONDS.convert(timeout)), gapEndOffsets);
    } catch (InterruptedException e) {
      throw SeglogException.fromInterruption(e);
    }
  }

  /** Ends all assignments, and wakes the threads that wait in {@link #poll}. */
  @Override
  public synchronized void close() {
    closed = true;
    buffer.close();
    loop.removeResource(this);
    loop.execute(() -> {
      if (core != null) {
        core.close();
      }
    });
  }

  /** Ends every assignment with {@code failure}. The consumer takes new assignments afterwards. */
  @Override
  public void handleInternalError(Failure failure) {
    ConsumerCore failedCore = core;
    core = null;
    if (failedCore != null) {
      failedCore.closeAfterError(failure);
    }
  }

  private void startAssignment(TopicRange range, StartPosition position, RecordHandler handler) {
    requireNonNull(range, "range");
    requireNonNull(position, "position");
    if (closed) {
      throw new IllegalStateException("the consumer is closed");
    }
    loop.execute(() -> {
      if (core == null) {
        core = new ConsumerCore(loop.getContext(), config, handler);
        applyBackpressure();
      }
      core.assign(range, position, handler);
    });
  }

  private void applyBackpressure() {
    if (core != null && buffer.isFull()) {
      core.pause();
    } else if (core != null) {
      core.resume();
    }
  }
}
