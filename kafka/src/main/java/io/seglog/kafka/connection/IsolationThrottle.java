package io.seglog.kafka.connection;

import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Directs the Metadata requests of Java clients away from an isolated broker.
 *
 * <p>Such a client selects the connection with the fewest requests in flight, which is the one
 * whose requests fail at once. It reopens that connection if it is closed, but does not select a
 * throttled one.
 */
final class IsolationThrottle {
  private static final int THROTTLE_MILLIS = 500;

  private IsolationThrottle() {}

  /** Sets the throttle time of a failed response that has no offset and no record. */
  static void throttleWithoutProgress(ApiMessage response) {
    switch (response) {
      case ProduceResponseData produce
          when produce.responses().stream()
              .flatMap(topic -> topic.partitionResponses().stream())
              .noneMatch(partition -> partition.errorCode() == Errors.NONE.code()) ->
          produce.setThrottleTimeMs(Math.max(THROTTLE_MILLIS, produce.throttleTimeMs()));
      case FetchResponseData fetch when hasErrorWithoutRecords(fetch) ->
          fetch.setThrottleTimeMs(Math.max(THROTTLE_MILLIS, fetch.throttleTimeMs()));
      case ListOffsetsResponseData offsets
          when offsets.topics().stream()
              .flatMap(topic -> topic.partitions().stream())
              .noneMatch(partition -> partition.errorCode() == Errors.NONE.code()) ->
          offsets.setThrottleTimeMs(THROTTLE_MILLIS);
      case OffsetForLeaderEpochResponseData offsets
          when offsets.topics().stream()
              .flatMap(topic -> topic.partitions().stream())
              .noneMatch(partition -> partition.errorCode() == Errors.NONE.code()) ->
          offsets.setThrottleTimeMs(THROTTLE_MILLIS);
      default -> {}
    }
  }

  private static boolean hasErrorWithoutRecords(FetchResponseData fetch) {
    var partitions =
        fetch.responses().stream().flatMap(topic -> topic.partitions().stream()).toList();
    return partitions.stream().anyMatch(partition -> partition.errorCode() != Errors.NONE.code())
        && partitions.stream().allMatch(partition -> FetchResponse.recordsSize(partition) == 0);
  }
}
