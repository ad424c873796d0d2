package io.seglog.systemtests.scale;

import io.seglog.protocol.message.BrokerInfo;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * What happens to which brokers, and when. Times are wall-clock times, which all hosts share.
 *
 * @param laterPausedIds brokers that are paused for the second half of an isolation
 * @param subject the topic or data center that the scenario is about; may be empty
 */
record FaultPlan(
    Action action,
    List<Integer> brokerIds,
    List<Integer> laterPausedIds,
    String subject,
    long startEpochMillis,
    long endEpochMillis) {
  enum Action {
    NONE,
    PAUSE,
    KILL,
    ISOLATE,
    STARVE,
    START,
    /** Starts a few brokers at a time, each group once the previous one is ready. */
    START_GRADUALLY
  }

  static FaultPlan create(Action action, List<Integer> brokerIds, String subject) {
    return new FaultPlan(action, brokerIds, List.of(), subject, 0, 0);
  }

  FaultPlan withLaterPause(List<Integer> pausedIds) {
    return new FaultPlan(action, brokerIds, pausedIds, subject, startEpochMillis, endEpochMillis);
  }

  FaultPlan withTimes(long newStartEpochMillis, Duration duration) {
    return new FaultPlan(
        action,
        brokerIds,
        laterPausedIds,
        subject,
        newStartEpochMillis,
        newStartEpochMillis + duration.toMillis());
  }

  boolean affectsBroker(BrokerInfo broker) {
    return brokerIds.contains(broker.getBrokerId());
  }

  /** Returns whether a broker cannot answer the coordinator at the end of the fault. */
  boolean silencesBroker(int brokerId) {
    return (action == Action.PAUSE || action == Action.KILL || action == Action.ISOLATE)
        && (brokerIds.contains(brokerId) || laterPausedIds.contains(brokerId));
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

  /** Returns the line that announces the fault. An operator partitions the network from it. */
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
