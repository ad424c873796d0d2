package io.seglog.runtime.metrics;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** What the clients of one protocol experience on one event loop. Confined to that loop. */
public final class RequestMetrics {
  public static final String APPEND_DURATION = "append_duration";
  public static final String FETCH_DURATION = "fetch_duration";
  public static final String FETCHED_BYTES = "fetched_bytes";

  private static final int MAX_SERIES_COUNT = 300;

  private final String protocol;
  private final DurationHistogram appendDuration;
  private final DurationHistogram fetchDuration;
  private final LongAdder fetchedBytes;
  private final LabeledCounter requests;
  private final LabeledCounter errors;

  public RequestMetrics(Metrics metrics, String protocol) {
    this.protocol = protocol;
    appendDuration =
        metrics.registerHistogram(
            APPEND_DURATION,
            "Time from the admission of an append request until its last batch has a result.",
            "protocol",
            protocol);
    fetchDuration =
        metrics.registerHistogram(
            FETCH_DURATION,
            "Time to read and deliver available records, without the wait for new ones or a quota.",
            "protocol",
            protocol);
    fetchedBytes = metrics.registerCounter(FETCHED_BYTES, "Bytes of batches sent to consumers.");
    requests =
        metrics.registerLabeledCounter(
            "requests", "Requests of clients.", List.of("protocol", "api"), MAX_SERIES_COUNT);
    errors = registerErrors(metrics);
  }

  /** Its labels are the protocol, the API and the error. */
  public static LabeledCounter registerErrors(Metrics metrics) {
    return metrics.registerLabeledCounter(
        "request_errors",
        "Errors returned to clients: one per failed request, topic, partition or batch.",
        List.of("protocol", "api", "error"),
        MAX_SERIES_COUNT);
  }

  public void recordAppendNanos(long durationNanos) {
    appendDuration.recordNanos(durationNanos);
  }

  public void recordFetchNanos(long durationNanos) {
    fetchDuration.recordNanos(durationNanos);
  }

  public void addFetchedBytes(long sizeBytes) {
    fetchedBytes.add(sizeBytes);
  }

  /** Allocates, so a frequent API keeps the result. */
  public LongAdder getRequestCounter(String api) {
    return requests.getSeries(List.of(protocol, api));
  }

  public void countError(String api, String error) {
    errors.getSeries(List.of(protocol, api, error)).increment();
  }
}
