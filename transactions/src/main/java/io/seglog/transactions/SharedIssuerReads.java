package io.seglog.transactions;

import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.CoalescedTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Lets the ranges of one data loop share the reads of a producer id's register. A caller gets only
 * a read that starts after its call, so the result is linearizable. Confined to that loop.
 */
final class SharedIssuerReads<T> {
  /** Starts one read. {@code callback} must run on the loop, and never inline. */
  interface Reader<T> {
    void readIssuer(long producerId, Consumer<T> callback);
  }

  /** With only one, each further request of a transaction would wait for two reads. */
  private static final int MAX_RUNNING_COUNT_PER_PRODUCER = 2;

  private final Reader<T> reader;
  private final EventLoop eventLoop;
  private final Map<Long, ProducerReads> readsByProducerId = new HashMap<>();

  SharedIssuerReads(Reader<T> reader, EventLoop eventLoop) {
    this.reader = reader;
    this.eventLoop = eventLoop;
  }

  /** {@code callback} never runs inline. */
  void readIssuer(long producerId, Consumer<T> callback) {
    ProducerReads reads = readsByProducerId.computeIfAbsent(producerId, ProducerReads::new);
    reads.waitingCallbacks.add(callback);
    reads.startTask.requestRun();
  }

  private final class ProducerReads {
    final long producerId;
    final CoalescedTask startTask = new CoalescedTask(eventLoop, this::startRead);
    List<Consumer<T>> waitingCallbacks = new ArrayList<>();
    int runningCount;

    ProducerReads(long producerId) {
      this.producerId = producerId;
    }

    void startRead() {
      if (waitingCallbacks.isEmpty() || runningCount == MAX_RUNNING_COUNT_PER_PRODUCER) {
        return;
      }
      List<Consumer<T>> callbacks = waitingCallbacks;
      waitingCallbacks = new ArrayList<>();
      runningCount++;
      reader.readIssuer(producerId, result -> completeRead(callbacks, result));
    }

    void completeRead(List<Consumer<T>> callbacks, T result) {
      runningCount--;
      startRead();
      if (runningCount == 0) {
        readsByProducerId.remove(producerId);
      }
      callbacks.forEach(callback -> callback.accept(result));
    }
  }
}
