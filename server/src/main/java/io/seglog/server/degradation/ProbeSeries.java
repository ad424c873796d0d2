package io.seglog.server.degradation;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ProbeSummary;
import io.seglog.protocol.message.ProbeWritePathResponse;
import io.seglog.runtime.Environment;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Times probes of one broker, one at a time. The mean weights each probe by its delay, as arriving
 * appends would, so that one retransmission timeout among 50 probes dominates it.
 */
final class ProbeSeries {
  /** Exceeds the first retransmission timeout of a TCP connect. A failed probe counts as this. */
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** Sends one probe. */
  interface Sender {
    void sendProbe(Consumer<Result<ProbeWritePathResponse>> callback);
  }

  private final Environment environment;
  private final Sender sender;
  private final long endNanos;
  private final Consumer<ProbeSummary> callback;
  private double totalWeight;
  private double weightedDelayNanos;
  private double weightedWaitNanos;
  private double weightedCpuShare;
  private double weightedBusyShare;
  private long distanceNanos = TIMEOUT_NANOS;

  ProbeSeries(
      Environment environment, Sender sender, long durationNanos, Consumer<ProbeSummary> callback) {
    this.environment = environment;
    this.sender = sender;
    this.callback = callback;
    endNanos = environment.clock().getNanoTime() + durationNanos;
  }

  /** Sends the next probe, and further ones until the series ends. */
  void sendProbe() {
    long startNanos = environment.clock().getNanoTime();
    sender.sendProbe(result -> {
      long nowNanos = environment.clock().getNanoTime();
      if (result.isSuccess()) {
        long networkNanos = Math.max(0, nowNanos - startNanos - result.getValue().getWaitNanos());
        distanceNanos = Math.min(distanceNanos, networkNanos);
        addSample(networkNanos, result.getValue());
      } else {
        addSample(TIMEOUT_NANOS, ProbeWritePathResponse.getDefaultInstance());
      }
      if (result.isSuccess() && endNanos - nowNanos > INTERVAL_NANOS) {
        environment.eventLoop().schedule(INTERVAL_NANOS, this::sendProbe);
      } else {
        finishSeries();
      }
    });
  }

  private void addSample(long networkNanos, ProbeWritePathResponse response) {
    long waitNanos = Math.max(response.getWaitNanos(), response.getSyncNanos());
    double delayNanos = (double) Math.max(1, networkNanos + waitNanos);
    totalWeight += delayNanos;
    weightedDelayNanos += delayNanos * delayNanos;
    weightedWaitNanos += delayNanos * (double) waitNanos;
    weightedCpuShare += delayNanos * response.getLoopCpuShare();
    weightedBusyShare += delayNanos * response.getLoopBusyShare();
  }

  private void finishSeries() {
    callback.accept(
        ProbeSummary.newBuilder()
            .setDelayNanos((long) (weightedDelayNanos / totalWeight))
            .setWriteWaitNanos((long) (weightedWaitNanos / totalWeight))
            .setLoopCpuShare(weightedCpuShare / totalWeight)
            .setLoopBusyShare(weightedBusyShare / totalWeight)
            .setDistanceNanos(distanceNanos == TIMEOUT_NANOS ? 0 : distanceNanos)
            .build());
  }
}
