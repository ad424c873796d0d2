package io.seglog.replication.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardRequestLimiterTest {
  private static final int REQUEST_COUNT = 5000;

  private final Simulator simulator = new Simulator(1);
  private final EventLoop eventLoop =
      simulator.addMachine("broker").startProcess().createEnvironment("data").eventLoop();
  private final ShardRequestLimiter limiter = new ShardRequestLimiter(eventLoop);

  @Test
  void servesAvailableShardBehindRequestsThatTimeOut() {
    Result<Empty> timeout = Result.ofFailure(ErrorCode.SHARD_UNAVAILABLE, "no quorum");
    List<Result<Empty>> failedResults = submitRequests(0, REQUEST_COUNT, 2000, timeout);
    List<Result<Empty>> results = submitRequests(1, REQUEST_COUNT, 1, Result.DONE);
    simulator.runFor(Duration.ofSeconds(3));

    assertThat(results).hasSize(REQUEST_COUNT).allMatch(Result::isSuccess);

    simulator.runFor(Duration.ofSeconds(2));
    assertThat(failedResults).hasSize(REQUEST_COUNT);
    submitRequests(0, 1, 1, Result.DONE);
    simulator.runFor(Duration.ofSeconds(1));
    List<Result<Empty>> laterResults = submitRequests(0, REQUEST_COUNT, 1, Result.DONE);
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(laterResults).hasSize(REQUEST_COUNT).allMatch(Result::isSuccess);
  }

  private List<Result<Empty>> submitRequests(
      int shardId, int requestCount, long latencyMillis, Result<Empty> result) {
    List<Result<Empty>> results = new ArrayList<>();
    long latencyNanos = Duration.ofMillis(latencyMillis).toNanos();
    eventLoop.execute(() -> {
      for (int count = 0; count < requestCount; count++) {
        limiter.<Empty>submitRequest(
            shardId,
            done -> eventLoop.schedule(latencyNanos, () -> done.accept(result)),
            results::add);
      }
    });
    return results;
  }
}
