package io.seglog.kafka.connection;

import io.seglog.runtime.Environment;
import java.util.EnumSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.jspecify.annotations.Nullable;

/**
 * A time before the client sends its next topic change on a connection. A response advances it only
 * if no other request is unanswered or may wait unread, because that could be a pipelined change.
 */
public final class SendTimeBound {
  /** How long the rest of a backlog may take to follow its first request. */
  private static final long BACKLOG_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A request that arrives sooner than this after the bound was not delayed for a timeout. */
  private static final long MIN_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final Set<ApiKeys> CHANGE_APIS =
      EnumSet.of(
          ApiKeys.CREATE_TOPICS,
          ApiKeys.DELETE_TOPICS,
          ApiKeys.CREATE_PARTITIONS,
          ApiKeys.DELETE_RECORDS,
          ApiKeys.ALTER_CONFIGS,
          ApiKeys.INCREMENTAL_ALTER_CONFIGS);

  private final Environment environment;
  private final ResponseQueue responses;
  private long notBeforeNanos;

  /** The slot of the newest request, if its response advances the bound. */
  private ResponseQueue.@Nullable Slot advancingSlot;

  /**
   * librdkafka sends changes without waiting for its Metadata request. If that request may be late,
   * it counts only if no other one has followed it within {@link #BACKLOG_GAP_NANOS}.
   */
  private boolean isBackgroundRequest;

  private long backgroundArrivalNanos;
  private boolean isReadingPaused;
  private long readStateChangeNanos;
  private OptionalLong backpressureStartNanos = OptionalLong.empty();

  SendTimeBound(Environment environment, ResponseQueue responses, long startNanos) {
    this.environment = environment;
    this.responses = responses;
    notBeforeNanos = startNanos;
  }

  /**
   * Returns whether {@code request} changes a topic, or a group's offsets without being its member.
   */
  static boolean isAdminChange(AbstractRequest request) {
    return switch (request.apiKey()) {
      case DELETE_GROUPS,
          OFFSET_DELETE,
          CREATE_ACLS,
          DELETE_ACLS,
          ALTER_USER_SCRAM_CREDENTIALS,
          ALTER_CLIENT_QUOTAS ->
          true;
      case OFFSET_COMMIT -> ((OffsetCommitRequest) request).data().generationIdOrMemberEpoch() < 0;
      default -> CHANGE_APIS.contains(request.apiKey());
    };
  }

  /** A connection starts only with its first request, which may itself be a late change. */
  void recordAccept(long acceptNanos) {
    notBeforeNanos = Math.min(notBeforeNanos, acceptNanos);
  }

  long getNotBeforeNanos() {
    return notBeforeNanos;
  }

  /** Returns how long to delay {@code call}, so that its response can advance the bound. */
  public static long computeMetadataDelayNanos(KafkaCall<MetadataRequest> call, long nowNanos) {
    KafkaConnection connection = call.getConnection();
    if (!connection.getProfile().sendsMetadataInBackground()
        || nowNanos - connection.getNotBeforeNanos() < MIN_LATE_NANOS
        || connection.hasUsedApi(ApiKeys.PRODUCE)
        || connection.hasUsedApi(ApiKeys.FETCH)) {
      return 0;
    }
    // Producers and consumers name their topics, and wait for the response in a failover.
    boolean mayBeAdminClient =
        call.getRequest().isAllTopics()
            || call.getRequest().data().topics().isEmpty()
            || CHANGE_APIS.stream().anyMatch(connection::hasUsedApi);
    return mayBeAdminClient ? BACKLOG_GAP_NANOS : 0;
  }

  void recordRequest(ResponseQueue.Slot slot, ApiKeys key, ClientProfile profile) {
    // A Metadata response names this broker as the controller, so changes may move here.
    advancingSlot = key == ApiKeys.METADATA || CHANGE_APIS.contains(key) ? slot : null;
    isBackgroundRequest = key == ApiKeys.METADATA && profile.sendsMetadataInBackground();
    if (isBackgroundRequest) {
      backgroundArrivalNanos = environment.clock().getNanoTime();
    }
  }

  void recordReadState(boolean isPaused) {
    if (isPaused) {
      advancingSlot = null;
    }
    if (isPaused != isReadingPaused) {
      long nowNanos = environment.clock().getNanoTime();
      backpressureStartNanos = OptionalLong.of(findBackpressureStartNanos().orElse(nowNanos));
      readStateChangeNanos = nowNanos;
      isReadingPaused = isPaused;
    }
  }

  /** Returns since when backpressure may have left requests unread without interruption. */
  OptionalLong findBackpressureStartNanos() {
    return isReadingPaused
            || environment.clock().getNanoTime() - readStateChangeNanos < PauseBacklog.BACKLOG_NANOS
        ? backpressureStartNanos
        : OptionalLong.empty();
  }

  /** Call this before the response is sent. */
  void recordResponse(ResponseQueue.Slot slot) {
    if (slot != advancingSlot) {
      return;
    }
    long nowNanos = environment.clock().getNanoTime();
    if (isBackgroundRequest
        && backgroundArrivalNanos - notBeforeNanos >= MIN_LATE_NANOS
        && nowNanos - backgroundArrivalNanos < BACKLOG_GAP_NANOS) {
      return;
    }
    long boundNanos = isBackgroundRequest ? backgroundArrivalNanos : nowNanos;
    // The task runs after the remaining frames of the current read, and before the flush.
    environment
        .eventLoop()
        .execute(() -> {
          if (slot == advancingSlot && responses.isEmpty()) {
            notBeforeNanos = boundNanos;
            backpressureStartNanos = OptionalLong.empty();
            advancingSlot = null;
          }
        });
  }
}
