package io.seglog.kafka.produce;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.limits.LruCache;
import io.seglog.transactions.TransactionalProducer;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Checks, for one loop, that a request's transactional id has issued the producer id of its
 * batches. Any reader sees producer ids, so only this ties a batch to the id's access rules.
 */
final class ProducerIdVerifier {
  /** An expired id is deleted a day later, so a batch that this admits still finds its abort. */
  private static final long MAX_AGE_NANOS = TimeUnit.HOURS.toNanos(1);

  private static final int BYTES_PER_ENTRY = 160;

  private record Verification(String transactionalId, long startNanos) {}

  private final AdapterContext context;
  private final LruCache<Long, Verification> verificationsByProducerId;

  ProducerIdVerifier(AdapterContext context) {
    this.context = context;
    verificationsByProducerId =
        new LruCache<>(
            context.getEnvironment(),
            context.getLoopMemoryBytes() / 8,
            verification -> BYTES_PER_ENTRY + 2L * verification.transactionalId().length());
  }

  boolean isVerified(TransactionalProducer producer) {
    Verification verification = verificationsByProducerId.findValue(producer.producerId());
    return verification != null
        && verification.transactionalId().equals(producer.transactionalId())
        && context.getNanoTime() - verification.startNanos() < MAX_AGE_NANOS;
  }

  /** Reads the register. {@code callback} never runs inline. */
  void verifyProducer(TransactionalProducer producer, Consumer<Result<Empty>> callback) {
    long startNanos = context.getNanoTime();
    context.<Result<Empty>>callControlLoop(
        done ->
            context
                .broker()
                .transactions()
                .verifyProducerId(producer.transactionalId(), producer.producerId(), done),
        result -> {
          if (result.isSuccess()) {
            verificationsByProducerId.putValue(
                producer.producerId(), new Verification(producer.transactionalId(), startNanos));
          }
          callback.accept(
              result.isFailure() && Failures.isRetryable(result.getFailure())
                  ? Result.ofFailure(
                      Failures.createOverloaded(
                          "the register of the transactional id is unavailable", 0))
                  : result);
        });
  }
}
