package io.seglog.loadgen;

import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.driver.Driver.SendListener;
import io.seglog.loadgen.driver.Driver.Sender;
import io.seglog.loadgen.verification.Violations;
import io.seglog.loadgen.workload.Workload;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Creates topics beside those of the workload, and appends one record to each. Thread-safe. */
final class TopicCreator implements AutoCloseable {
  private final Driver driver;
  private final Workload workload;
  private final Violations violations;
  private final Sender sender;

  TopicCreator(Driver driver, Workload workload, Violations violations) {
    this.driver = driver;
    this.workload = workload;
    this.violations = violations;
    sender = driver.openProducer(workload);
  }

  /** The result completes when the topic's first record is acknowledged. */
  CompletableFuture<?> createAndAppend(String topicName) {
    // A send may block, so it must not run on the driver's thread.
    return driver
        .createTopic(topicName, workload.rangesPerTopic(), workload.topicConfigs())
        .thenComposeAsync(_ -> appendFirstRecord(topicName));
  }

  @Override
  public void close() {
    sender.close();
  }

  private CompletableFuture<Long> appendFirstRecord(String topicName) {
    var acknowledgement = new CompletableFuture<Long>();
    var listener =
        new SendListener() {
          @Override
          public void onAcknowledged(long offset) {
            if (offset != 0) {
              violations.addViolation(
                  "topic=%s: the first record has offset=%d".formatted(topicName, offset));
            }
            acknowledgement.complete(offset);
          }

          @Override
          public void onFailed(String description, boolean outcomeUnknown) {
            acknowledgement.completeExceptionally(new IOException(description));
          }
        };
    sender.sendRecord(topicName, 0, 0, new byte[(int) workload.meanValueSizeBytes()], listener);
    return acknowledgement;
  }
}
