package io.seglog.client.producer;

import static java.util.Objects.requireNonNull;

import io.seglog.client.common.ClientLoop;
import io.seglog.client.common.SeglogException;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Appends records asynchronously. Thread-safe; one producer per application batches best.
 *
 * <p>The producer retries through broker failures until {@link ProducerConfig#deliveryTimeout}. Its
 * retries never store a record twice, and the records that one thread sends to one range are stored
 * in that order. After a record fails, later records are still sent.
 *
 * <p>Callbacks, and the dependent stages of futures, run on the client's event loop and must not
 * block.
 */
public final class Producer implements ClientLoop.Resource {
  /** Queued bytes at which the event loop takes the records before the linger ends. */
  private static final int TRANSFER_THRESHOLD_BYTES = 128 << 10;

  private record FutureCallback(CompletableFuture<RecordPosition> future) implements SendCallback {
    @Override
    public void onAcknowledged(RangeId rangeId, long offset) {
      future.complete(new RecordPosition(rangeId.index(), offset));
    }

    @Override
    public void onFailed(Failure failure) {
      future.completeExceptionally(new SeglogException(failure));
    }
  }

  private final ClientLoop loop;
  private final ProducerConfig config;
  private final BufferBudget budget;
  private @Nullable ProducerCore core;

  /** Completes once the producer is closed and every record has its result. */
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  /** The records that the event loop has taken from the queue, but not yet given to the core. */
  private Iterator<PendingRecord> transferredRecords = Collections.emptyIterator();

  // The queue lets the event loop wake once per linger interval instead of once per record.
  private final Object queueLock = new Object();
  private List<PendingRecord> queuedRecords = new ArrayList<>();
  private long queuedBytes;
  private boolean closed;

  /** Use {@code SeglogClient.createProducer}. */
  public Producer(ClientLoop loop, ProducerConfig config) {
    this.loop = loop;
    this.config = config;
    budget = new BufferBudget(config.bufferBytes());
    loop.addResource(this);
  }

  /**
   * Sends a record, as {@link #send(ProducerRecord, SendCallback)} does. The future fails with a
   * {@link SeglogException}.
   */
  public CompletableFuture<RecordPosition> send(ProducerRecord record) {
    var future = new CompletableFuture<RecordPosition>();
    send(record, new FutureCallback(future));
    return future;
  }

  /**
   * Sends a record. While its topic has used its share of the buffer, this method blocks, for at
   * most the delivery timeout; the record then fails with {@code OVERLOADED}. On the event loop,
   * and on an interrupted thread, it fails without waiting. So it does once a range of the topic
   * has acknowledged nothing for 5 seconds while the producer has available topics, which a blocked
   * thread would delay.
   *
   * @throws IllegalStateException if the producer is closed
   */
  public void send(ProducerRecord record, SendCallback callback) {
    requireNonNull(callback, "callback");
    long encodedBytes = record.computeEncodedBytes();
    long timeoutNanos = loop.isLoopThread() ? 0 : config.deliveryTimeout().toNanos();
    Failure refusal =
        budget.awaitReservation(record.topic(), encodedBytes, timeoutNanos, loop.getClock());
    if (refusal == null) {
      enqueueRecord(new PendingRecord(record, callback, loop.getClock()));
      return;
    }
    synchronized (queueLock) {
      requireOpen();
      loop.execute(() -> DeliveryTracker.reportRefusal(callback, refusal));
    }
  }

  /**
   * Sends without linger, and waits until each earlier record is acknowledged or has failed. A
   * failure is reported only to the record's own future or callback.
   */
  public void flush() {
    loop.awaitOperation(this::flushCore);
  }

  /**
   * Refuses further records, waits for the earlier ones, and closes the producer's connections.
   * Every call waits, also if another one came first.
   */
  @Override
  public void close() {
    awaitTermination(() -> flushCore(this::closeCore));
  }

  /**
   * Closes the producer without waiting for brokers. Unacknowledged records fail, also those for
   * which {@link #close} is waiting.
   */
  public void abort() {
    awaitTermination(this::closeCore);
  }

  @Override
  public void handleInternalError(Failure failure) {
    markClosed();
    loop.removeResource(this);
    try {
      transferredRecords.forEachRemaining(record -> refuseRecord(record, failure));
      takeQueuedRecords().forEach(record -> refuseRecord(record, failure));
      getCore().closeAfterError(failure);
    } finally {
      termination.complete(null);
    }
  }

  private void awaitTermination(Runnable closeTask) {
    loop.requireOtherThread();
    markClosed();
    if (!termination.isDone()) {
      loop.execute(closeTask);
      loop.awaitFuture(termination);
    }
  }

  private void refuseRecord(PendingRecord record, Failure failure) {
    budget.releaseRecords(List.of(record));
    DeliveryTracker.reportRefusal(record.callback, failure);
  }

  private void markClosed() {
    synchronized (queueLock) {
      closed = true;
    }
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("the producer is closed");
    }
  }

  private void enqueueRecord(PendingRecord record) {
    synchronized (queueLock) {
      if (closed) {
        budget.releaseRecords(List.of(record));
      }
      requireOpen();
      if (queuedRecords.isEmpty()) {
        loop.execute(() -> getCore().scheduleRound());
      }
      queuedRecords.add(record);
      queuedBytes += record.encodedBytes;
      if (queuedBytes >= Math.min(TRANSFER_THRESHOLD_BYTES, config.batchBytes())) {
        queuedBytes = 0;
        loop.execute(this::transferQueuedRecords);
      }
    }
  }

  private ProducerCore getCore() {
    if (core == null) {
      core = new ProducerCore(loop.getContext(), config, budget, this::transferQueuedRecords);
    }
    return core;
  }

  private List<PendingRecord> takeQueuedRecords() {
    synchronized (queueLock) {
      List<PendingRecord> records = queuedRecords;
      queuedRecords = new ArrayList<>();
      queuedBytes = 0;
      return records;
    }
  }

  private void transferQueuedRecords() {
    transferredRecords = takeQueuedRecords().iterator();
    while (transferredRecords.hasNext()) {
      getCore().sendReserved(transferredRecords.next());
    }
    transferredRecords = Collections.emptyIterator();
  }

  private void flushCore(Runnable completion) {
    transferQueuedRecords();
    getCore().flush(completion);
  }

  private void closeCore() {
    getCore().close();
    flushCore(() -> {
      loop.removeResource(this);
      termination.complete(null);
    });
  }
}
