package io.seglog.kafka.group;

import io.seglog.kafka.connection.KafkaConnection;
import org.jspecify.annotations.Nullable;

/**
 * Lets a connection's commits run concurrently, and makes its other group requests wait for them. A
 * client may commit asynchronously and then leave, and expects the next owner to see that commit.
 */
final class CommitBarrier {
  private final KafkaConnection connection;
  private int runningCommitCount;
  private @Nullable Runnable waitingRequest;

  CommitBarrier(KafkaConnection connection) {
    this.connection = connection;
  }

  void beginCommit() {
    runningCommitCount++;
  }

  void endCommit() {
    if (--runningCommitCount == 0 && waitingRequest != null) {
      waitingRequest.run();
      waitingRequest = null;
      connection.resumeReading();
    }
  }

  void runAfterCommits(Runnable request) {
    if (runningCommitCount == 0) {
      request.run();
    } else {
      waitingRequest = request;
      connection.pauseReading();
    }
  }
}
