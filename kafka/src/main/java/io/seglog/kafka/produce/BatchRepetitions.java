package io.seglog.kafka.produce;

import io.seglog.replication.producer.ProducerTable;
import java.util.ArrayList;
import java.util.List;

/**
 * Which transactions can still send a version 1 batch for one partition on one connection. After an
 * abort, the leader asks for a batch again. An abandoned connection cannot repeat it, and on any
 * other all late batches precede the repetition.
 */
final class BatchRepetitions {
  private record Request(BatchSequence batch, long minNumber) {}

  private final List<Request> requests = new ArrayList<>(0);
  private long producerId;
  private long minNumber;

  /** Records that {@code batch} is of transaction {@code number} or a later one if it returns. */
  void recordRequest(BatchSequence batch, long number) {
    if (requests.size() == ProducerTable.RETAINED_BATCH_COUNT) {
      requests.removeFirst();
    }
    requests.add(new Request(batch, number));
  }

  /** Returns the lowest number of a transaction that can have sent {@code batch}, or 0. */
  long recordSubmission(BatchSequence batch) {
    for (Request request : requests.reversed()) {
      if (request.batch().equals(batch)) {
        producerId = batch.producerId();
        minNumber = request.minNumber();
        requests.clear();
        break;
      }
    }
    return batch.producerId() == producerId ? minNumber : 0;
  }
}
