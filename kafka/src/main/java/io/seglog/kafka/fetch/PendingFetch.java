package io.seglog.kafka.fetch;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.LeaderHints;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.runtime.Cancellable;
import io.seglog.security.ByteQuota;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.jspecify.annotations.Nullable;

/** A Fetch request that waits for enough bytes, an error or its timeout. */
final class PendingFetch {
  private static final int FIRST_PREFERRED_REPLICA_VERSION = 11;
  private static final int FIRST_LEADER_HINT_VERSION = 16;

  /** A throttled client also delays its other requests. The session enforces a longer delay. */
  private static final int MAX_THROTTLE_MILLIS = 500;

  private final KafkaCall<FetchRequest> call;
  private final @Nullable ByteQuota quota;
  private final int minBytes;
  private final int maxBytes;
  private final AdapterContext context;
  private final PendingReads<?> pendingReads;
  private final Runnable timeoutListener;
  private final LeaderHints hints;
  private final Set<SessionPartition> changedPartitions = new LinkedHashSet<>();
  private final boolean awaitsRecords;
  private Cancellable timer;
  private int sizeBytes;
  private boolean isWaitOver;
  private boolean due;
  private boolean hasMore;

  PendingFetch(
      AdapterContext context,
      KafkaCall<FetchRequest> call,
      int maxResponseBytes,
      @Nullable ByteQuota quota,
      PendingReads<?> pendingReads,
      Runnable timeoutListener) {
    this.context = context;
    this.pendingReads = pendingReads;
    this.timeoutListener = timeoutListener;
    this.call = call;
    this.quota = quota;
    FetchRequestData request = call.getRequest().data();
    maxBytes =
        Math.clamp(
            request.maxBytes(),
            1,
            quota == null ? maxResponseBytes : quota.limitBytes(maxResponseBytes));
    minBytes = Math.min(request.minBytes(), maxBytes);
    hints =
        new LeaderHints(
            context.getMembership(),
            call.getConnection().getNetwork(),
            call.getVersion() >= FIRST_LEADER_HINT_VERSION);
    awaitsRecords = minBytes > 0 && request.maxWaitMs() > 0;
    timer =
        context
            .getEventLoop()
            .schedule(
                awaitsRecords ? TimeUnit.MILLISECONDS.toNanos(request.maxWaitMs()) : 0,
                this::endWait);
  }

  private void endWait() {
    isWaitOver = true;
    timer =
        context
            .getEventLoop()
            .schedule(
                PendingReads.TIMEOUT_NANOS,
                () -> {
                  due = true;
                  timeoutListener.run();
                });
    timeoutListener.run();
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  int getRemainingBytes() {
    return maxBytes - sizeBytes;
  }

  /** Returns whether a size limit has left committed records out of the response. */
  boolean hasMore() {
    return hasMore;
  }

  void markIncomplete() {
    hasMore = true;
  }

  boolean isComplete() {
    return due
        || (sizeBytes >= (awaitsRecords ? minBytes : maxBytes))
        || ((isWaitOver || !awaitsRecords)
            && pendingReads.getRemainingNanos(context.getNanoTime()) == 0);
  }

  /**
   * Includes {@code partition} in the response, which is sent without waiting if {@code urgent}.
   */
  void addChange(SessionPartition partition, int addedBytes, boolean urgent) {
    changedPartitions.add(partition);
    sizeBytes += addedBytes;
    // Batches wait for more only while the broker has memory for them.
    due |=
        urgent
            || (addedBytes > 0
                && !isComplete()
                && !call.getReservation().tryGrowOptionally(addedBytes));
  }

  void sendResponse(int sessionId, Collection<SessionPartition> allPartitions) {
    timer.cancel();
    var response = new FetchResponseData().setSessionId(sessionId);
    if (quota != null) {
      quota.chargeBytes(sizeBytes);
      response.setThrottleTimeMs(Math.min(MAX_THROTTLE_MILLIS, quota.getDelayMillis()));
    }

    boolean redirectsWithoutError =
        call.getConnection().getProfile().pausesAfterFetchError()
            && call.getVersion() >= FIRST_PREFERRED_REPLICA_VERSION;
    var responsesByTopic = new HashMap<TopicSelector, FetchableTopicResponse>();
    for (SessionPartition partition :
        call.getRequest().metadata().isFull() ? allPartitions : changedPartitions) {
      responsesByTopic
          .computeIfAbsent(partition.getKey().topic(), topic -> addTopic(response, topic))
          .partitions()
          .add(partition.createResponse(hints, redirectsWithoutError));
    }
    for (BrokerInfo broker : hints.getBrokers()) {
      response
          .nodeEndpoints()
          .add(
              new FetchResponseData.NodeEndpoint()
                  .setNodeId(broker.getBrokerId())
                  .setHost(broker.getHost())
                  .setPort(broker.getKafkaPort())
                  .setRack(broker.getDatacenter()));
    }
    call.sendResponse(response);
    changedPartitions.forEach(SessionPartition::resetAfterResponse);
  }

  void cancel() {
    timer.cancel();
    call.skipResponse();
  }

  private static FetchableTopicResponse addTopic(FetchResponseData response, TopicSelector topic) {
    var topicResponse = new FetchableTopicResponse().setTopic(topic.name()).setTopicId(topic.id());
    response.responses().add(topicResponse);
    return topicResponse;
  }
}
