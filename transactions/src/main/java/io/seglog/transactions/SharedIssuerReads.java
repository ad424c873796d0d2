package io.seglog.transactions;

import io.seglog.protocol.Result;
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
final class SharedIssuerReads {
  /** With only one, each further request of a transaction would wait for two reads. */
  private static final int MAX_RUNNING_COUNT_PER_PRODUCER = 2;

  private final TransactionCoordinator coordinator;
  private final EventLoop eventLoop;
  private final Map<Long, ProducerReads> readsByProducerId = new HashMap<>();

  SharedIssuerReads(TransactionCoordinator coordinator, EventLoop eventLoop) {
    this.coordinator = coordinator;
    this.eventLoop = eventLoop;
  }

  /** As {@link IdRegisters#readIssuer}. {@code callback} never runs inline. */
  void readIssuer(long producerId, Consumer<Result<IdState>> callback) {
    ProducerReads reads = readsByProducerId.computeIfAbsent(producerId, ProducerReads::new);
    reads.waitingCallbacks.add(callback);
    reads.startTask.requestRun();
  }

  private final class ProducerReads {
    final long producerId;
    final CoalescedTask startTask = new CoalescedTask(eventLoop, this::startRead);
    List<Consumer<Result<IdState>>> waitingCallbacks = new ArrayList<>();
    int runningCount;

    ProducerReads(long producerId) {
      this.producerId = producerId;
    }

    void startRead() {
      if (waitingCallbacks.isEmpty() || runningCount == MAX_RUNNING_COUNT_PER_PRODUCER) {
        return;
      }
      List<Consumer<Result<IdState>>> callbacks = waitingCallbacks;
      waitingCallbacks = new ArrayList<>();
      runningCount++;
      Consumer<Result<IdState>> respond =
          eventLoop.bindCallback(result -> completeRead(callbacks, result));
      coordinator
          .getEventLoop()
          .execute(() -> coordinator.getIds().readIssuer(producerId, respond));
    }

    void completeRead(List<Consumer<Result<IdState>>> callbacks, Result<IdState> result) {
      runningCount--;
      startRead();
      if (runningCount == 0) {
        readsByProducerId.remove(producerId);
      }
      callbacks.forEach(callback -> callback.accept(result));
    }
  }
}
