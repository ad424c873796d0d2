package io.seglog.systemtests.scale;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * What happens to which brokers, and when. Times are wall-clock times, which all hosts share.
 *
 * @param subject the topic or data center that the scenario is about; may be empty
 */
record FaultPlan(
    Action action,
    List<Integer> brokerIds,
    String subject,
    long startEpochMillis,
    long endEpochMillis) {
  enum Action {
    NONE,
    PAUSE,
    ISOLATE,
    STARVE,
    START
  }

  static FaultPlan create(Action action, List<Integer> brokerIds, String subject) {
    return new FaultPlan(action, brokerIds, subject, 0, 0);
  }

  FaultPlan withTimes(long newStartEpochMillis, Duration duration) {
    return new FaultPlan(
        action, brokerIds, subject, newStartEpochMillis, newStartEpochMillis + duration.toMillis());
  }

  int getDurationSeconds() {
    return (int) (getDurationMillis() / 1000);
  }

  long getDurationMillis() {
    return endEpochMillis - startEpochMillis;
  }

  /** Returns the time since the start of the fault, which is negative before it. */
  long getElapsedMillis() {
    return System.currentTimeMillis() - startEpochMillis;
  }

  boolean hasEnded() {
    return System.currentTimeMillis() >= endEpochMillis;
  }

  void sleepUntil(long elapsedMillis) {
    while (getElapsedMillis() < elapsedMillis) {
      LockSupport.parkUntil(startEpochMillis + elapsedMillis);
    }
  }

  /** Returns the line from which an operator's script applies the fault to an external cluster. */
  String formatInstruction() {
    return "FAULT action=%s start_epoch_millis=%d end_epoch_millis=%d subject=%s brokers=%s"
        .formatted(
            action,
            startEpochMillis,
            endEpochMillis,
            subject,
            brokerIds.stream().map(String::valueOf).collect(Collectors.joining(",")));
  }
}
