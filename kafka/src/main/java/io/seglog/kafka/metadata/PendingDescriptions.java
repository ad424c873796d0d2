package io.seglog.kafka.metadata;

import static java.util.Objects.requireNonNull;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.limits.MemoryBudget;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Bounds the memory of one loop's requests for named topics. A waiting request holds only results
 * of lookups, each of which counts once however many requests share it. The responses, which are
 * many times larger, are built one at a time.
 */
final class PendingDescriptions {
  /** The reservation of a request's entry covers a topic of this size. */
  private static final int MAX_UNCOUNTED_ROUTE_COUNT = 2;

  private static final int GUARANTEED_MEMORY_DIVISOR = 4;

  private static final class SharedTopic {
    final MemoryBudget.Reservation reservation;
    int requestCount;

    SharedTopic(MemoryBudget.Reservation reservation) {
      this.reservation = reservation;
    }
  }

  /** Lookups within this budget are kept although other uses have filled that of requests. */
  private final MemoryBudget guaranteedMemory;

  private final ConcurrencyLimiter responseLimiter;
  private final IdentityHashMap<TopicInfo, SharedTopic> sharedTopics = new IdentityHashMap<>();

  PendingDescriptions(AdapterContext context) {
    guaranteedMemory =
        new MemoryBudget(
            context.broker().requestMemory().getLimitBytes()
                / GUARANTEED_MEMORY_DIVISOR
                / context.broker().dataLoops().size());
    responseLimiter = new ConcurrencyLimiter(context.getEventLoop(), 1);
  }

  /**
   * Returns {@code lookup}, which must then be passed to {@link #scheduleResponse}, or a retriable
   * failure if there is no memory to keep it.
   */
  TopicLookup retainLookup(KafkaCall<?> call, TopicLookup lookup) {
    if (lookup.result().isFailure()) {
      return lookup;
    }
    TopicInfo topic = lookup.result().getValue();
    SharedTopic shared = sharedTopics.get(topic);
    if (shared == null) {
      long heapBytes =
          topic.getRoutesCount() > MAX_UNCOUNTED_ROUTE_COUNT
              ? TopicDirectory.estimateHeapBytes(topic)
              : 0;
      MemoryBudget.Reservation reservation = call.getConnection().openReservation();
      if (heapBytes > 0 && !reservation.tryGrow(heapBytes)) {
        reservation = guaranteedMemory.openReservation();
      }
      if (reservation.getSizeBytes() < heapBytes && !reservation.tryGrow(heapBytes)) {
        return new TopicLookup(
            lookup.topic(),
            Result.ofFailure(ErrorCode.OVERLOADED, "request.memory.bytes is exhausted"));
      }
      shared = new SharedTopic(reservation);
      sharedTopics.put(topic, shared);
    }
    shared.requestCount++;
    return lookup;
  }

  /** Runs {@code responder}, which completes {@code call}, and then releases {@code lookups}. */
  void scheduleResponse(KafkaCall<?> call, List<TopicLookup> lookups, Runnable responder) {
    call.runWhenWritable(() ->
        responseLimiter.<List<TopicLookup>>submitTask(
            done -> {
              if (call.isAbandoned()) {
                call.skipResponse();
              } else {
                responder.run();
              }
              done.accept(lookups);
            },
            answered -> answered.forEach(this::releaseLookup)));
  }

  private void releaseLookup(TopicLookup lookup) {
    if (lookup.result().isSuccess()) {
      TopicInfo topic = lookup.result().getValue();
      SharedTopic shared = requireNonNull(sharedTopics.get(topic));
      if (--shared.requestCount == 0) {
        shared.reservation.release();
        sharedTopics.remove(topic);
      }
    }
  }
}
