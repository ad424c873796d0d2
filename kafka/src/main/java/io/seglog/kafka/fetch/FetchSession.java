package io.seglog.kafka.fetch;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.RangeId;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.security.ByteQuota;
import io.seglog.security.policy.Permission;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that one connection fetches. Only those with a commit or a new fetch offset are
 * read, also for a client that repeats its partitions in each request. Requests run one at a time.
 */
final class FetchSession {
  private static final int FIRST_EMPTY_BATCH_VERSION = 5;
  private static final int FIRST_TOPIC_ID_VERSION = 13;
  private static final long LEADERSHIP_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final int MAX_PACED_RESPONSE_BYTES = 1 << 20;

  private final AdapterContext context;
  private final TopicDirectory directory;
  private final FetchHandler handler;
  private final KafkaConnection connection;
  private final ByteQuota quota;
  private final FetchTimer timer;

  private final long sessionNumber;
  private final int maxResponseBytes;
  private final List<SessionReader> readers;
  private final CoalescedTask advanceTask;
  private final CoalescedTask pacedReadTask;
  private final CoalescedTask resultTask;
  private final Map<SessionPartition.Key, SessionPartition> partitionsByKey = new LinkedHashMap<>();
  private final Set<SessionPartition.Key> refreshedKeys = new HashSet<>();
  private final PendingReads<SessionPartition.Key> pendingReads = new PendingReads<>();
  private final ArrayDeque<KafkaCall<FetchRequest>> waitingCalls = new ArrayDeque<>(1);

  /** The partitions that had records in the last response. */
  private final List<SessionPartition> sentPartitions = new ArrayList<>();

  private List<SessionPartition> readyPartitions = new ArrayList<>();
  private @Nullable PendingFetch fetch;
  private int sessionId = FetchMetadata.INVALID_SESSION_ID;
  private int expectedEpoch;

  /** The consumer's {@code client.rack}, or empty. */
  private String datacenter = "";

  private boolean consumerLocal;
  private Isolation isolation = Isolation.READ_UNCOMMITTED;
  private long lastLeadershipCheckNanos;
  private boolean usesTopicIds;
  private int requestVersion;
  private long requestCount;
  private int runningReaderCount;

  /** Whether the last response was small and left nothing to read, so that the next may wait. */
  private boolean pacing;

  /** Whether the current request has had its paced read. */
  private boolean hasHadRound;

  private boolean closed;

  FetchSession(
      AdapterContext context,
      TopicDirectory directory,
      FetchHandler handler,
      KafkaConnection connection) {
    this.context = context;
    this.directory = directory.restrictAccess(connection, Permission.READ);
    this.handler = handler;
    this.connection = connection;

    sessionNumber = handler.getRedirects().allocateSessionNumber();
    maxResponseBytes = (int) Math.min(MAX_RESPONSE_BYTES, context.getLoopMemoryBytes() / 8);
    readers =
        context.broker().dataLoops().stream()
            .map(loop -> new SessionReader(context, loop))
            .toList();
    advanceTask = new CoalescedTask(context.getEventLoop(), this::advanceFetch);
    pacedReadTask =
        new CoalescedTask(
            task -> handler.getResponseExecutor(partitionsByKey.size()).execute(task),
            this::readIfPending);
    resultTask = new CoalescedTask(context.getEventLoop(), this::readIfPending);
    lastLeadershipCheckNanos = context.getNanoTime();
    timer = new FetchTimer(context.getEnvironment().clock(), connection.getMetrics().getRequests());
    quota = connection.getQuotas().openReadQuota(context.getEnvironment(), advanceTask::requestRun);
  }

  void handleFetch(KafkaCall<FetchRequest> call) {
    call.runWhenWritable(() -> {
      waitingCalls.add(call);
      advanceTask.requestRun();
    });
  }

  void close() {
    closed = true;
    advanceTask.requestRun();
  }

  Isolation getIsolation() {
    return isolation;
  }

  SessionReader getReader(RangeId rangeId) {
    return readers.get(rangeId.getLoopIndex(readers.size()));
  }

  /** Returns whether the consumer names this broker's data center, so that a follower serves it. */
  boolean isConsumerLocal() {
    return consumerLocal;
  }

  /**
   * Returns whether the consumer may have been sent here as to a preferred replica, and would stay
   * after an error. That includes a former leader in another data center. Only Java is known to
   * return by itself. librdkafka can apply a hint while it returns to the old leader, and then
   * stays there as at a preferred replica.
   */
  boolean needsPreferredLeader() {
    return !datacenter.isEmpty() && !connection.getProfile().leavesPreferredReplicaOnError();
  }

  /**
   * Returns whether an offset beyond the end must first get an error that refreshes the metadata.
   * Every second call for {@code key} returns false.
   */
  boolean tryRequestMetadataRefresh(SessionPartition.Key key) {
    return !datacenter.isEmpty()
        && connection.getProfile().ignoresOutOfRangeAfterRedirect()
        && !refreshedKeys.remove(key)
        && refreshedKeys.add(key);
  }

  /** kafka-python 2.0, which uses Fetch 4, raises an exception for batches without any record. */
  boolean acceptsEmptyBatch() {
    return requestVersion >= FIRST_EMPTY_BATCH_VERSION;
  }

  /** Returns null unless this broker is the client's gateway. */
  @Nullable GatewayPartition createGatewayPartition(TopicSelector topic) {
    return connection.getProfile().usesGateway()
        ? new GatewayPartition(context, handler.getRoutes(), topic)
        : null;
  }

  void markReadPending(SessionPartition partition) {
    pendingReads.addPartition(partition.getKey(), context.getNanoTime());
  }

  void markReadComplete(SessionPartition partition) {
    pendingReads.removePartition(partition.getKey());
  }

  boolean mayRedirect() {
    return !datacenter.isEmpty() && !consumerLocal;
  }

  /** See {@link ReplicaRedirects#selectReplica}. */
  int selectReplica(PartitionRead read) {
    return !mayRedirect()
        ? ReplicaRedirects.NO_REPLICA
        : handler
            .getRedirects()
            .selectReplica(sessionNumber, connection.getNetwork(), datacenter, read);
  }

  void addReadyPartition(SessionPartition partition) {
    readyPartitions.add(partition);
    updateTimer();
    if (fetch != null && hasHadRound && pendingReads.hasPartition(partition.getKey())) {
      // The result of a read that a round has started must not wait for a second round.
      resultTask.requestRun();
    } else if (fetch != null) {
      (pacing ? pacedReadTask : advanceTask).requestRun();
    }
  }

  void addSentPartition(SessionPartition partition) {
    sentPartitions.add(partition);
  }

  private void advanceFetch() {
    if (runningReaderCount > 0) {
      return;
    }
    while (fetch == null && !closed && !waitingCalls.isEmpty()) {
      startFetch(waitingCalls.remove());
    }
    if (closed) {
      releaseResources();
    } else if (fetch != null && (!pacing || fetch.isComplete() || partitionsByKey.isEmpty())) {
      readReadyPartitions(fetch);
    } else if (fetch != null && !readyPartitions.isEmpty()) {
      pacedReadTask.requestRun();
    }
  }

  private void readIfPending() {
    if (fetch != null && runningReaderCount == 0 && !closed) {
      hasHadRound = true;
      readReadyPartitions(fetch);
    }
  }

  private void startFetch(KafkaCall<FetchRequest> call) {
    boolean releasesClient = context.shouldReleaseClient(call);
    if (releasesClient && !connection.hasUsedApi(ApiKeys.PRODUCE)) {
      // A disconnect also refreshes the metadata, and unlike an error makes no group rebalance.
      call.closeConnection();
      return;
    }
    FetchMetadata metadata = call.getRequest().metadata();
    Errors error = advanceEpoch(metadata, call.getVersion() >= FIRST_TOPIC_ID_VERSION);
    if (error != Errors.NONE) {
      call.sendResponse(new FetchResponseData().setErrorCode(error.code()));
      return;
    }
    requestCount++;
    hasHadRound = false;
    requestVersion = call.getVersion();
    FetchRequestData request = call.getRequest().data();
    if (!datacenter.equals(request.rackId())) {
      datacenter = request.rackId();
      consumerLocal =
          datacenter.equals(context.getMembership().getLocalMember().info().getDatacenter());
    }
    Isolation requestedIsolation =
        Isolation.fromFlag(request.isolationLevel() != IsolationLevel.READ_UNCOMMITTED.id());
    if (isolation != requestedIsolation) {
      isolation = requestedIsolation;
      partitionsByKey.values().forEach(SessionPartition::resetCursor);
    }
    for (FetchTopic topic : request.topics()) {
      var selector = TopicSelector.of(topic.topic(), topic.topicId());
      topic.partitions().forEach(partition -> updatePartition(selector, partition));
    }
    if (metadata.isFull()) {
      partitionsByKey.values().stream()
          .filter(partition -> partition.getRequestNumber() != requestCount)
          .toList()
          .forEach(partition -> removePartition(partition.getKey()));
    } else {
      for (ForgottenTopic topic : request.forgottenTopicsData()) {
        var selector = TopicSelector.of(topic.topic(), topic.topicId());
        topic
            .partitions()
            .forEach(index -> removePartition(new SessionPartition.Key(selector, index)));
      }
    }
    sentPartitions.forEach(SessionPartition::resendUnlessConsumed);
    sentPartitions.clear();
    if (releasesClient) {
      partitionsByKey.values().forEach(SessionPartition::releaseClient);
    }
    releaseEntries(call);
    fetch =
        new PendingFetch(
            context, call, maxResponseBytes, quota, pendingReads, advanceTask::requestRun);
    updateTimer();
    checkLeadership();
  }

  private void updateTimer() {
    boolean hasRead =
        runningReaderCount > 0 || !readyPartitions.isEmpty() || !pendingReads.isEmpty();
    if (fetch != null && hasRead && !quota.isSuspended()) {
      timer.startTimer();
    } else {
      timer.cancelTimer();
    }
  }

  /** The session counts its partitions, so a waiting request needs only its fixed-size fields. */
  private static void releaseEntries(KafkaCall<FetchRequest> call) {
    call.getRequest()
        .data()
        .setTopics(List.of())
        .setForgottenTopicsData(List.of())
        .setClusterId(null)
        .setReplicaState(new FetchRequestData.ReplicaState())
        .unknownTaggedFields()
        .clear();
    call.getHeader().data().unknownTaggedFields().clear();
    call.shrinkReservation(0);
  }

  /**
   * A client of an isolated leader needs an error to look for the new one. Sampling one partition
   * keeps the cost independent of the session's size.
   */
  private void checkLeadership() {
    if (context.getNanoTime() - lastLeadershipCheckNanos >= LEADERSHIP_CHECK_INTERVAL_NANOS
        && !partitionsByKey.isEmpty()) {
      lastLeadershipCheckNanos = context.getNanoTime();
      int index = context.getEnvironment().random().nextInt(partitionsByKey.size());
      List.copyOf(partitionsByKey.values()).get(index).checkLeadership();
    }
  }

  private Errors advanceEpoch(FetchMetadata metadata, boolean requestUsesTopicIds) {
    if (metadata.epoch() == FetchMetadata.FINAL_EPOCH) {
      sessionId = FetchMetadata.INVALID_SESSION_ID;
    } else if (metadata.epoch() == FetchMetadata.INITIAL_EPOCH) {
      sessionId = context.getEnvironment().random().nextInt(1, Integer.MAX_VALUE);
    } else if (sessionId == FetchMetadata.INVALID_SESSION_ID || metadata.sessionId() != sessionId) {
      return Errors.FETCH_SESSION_ID_NOT_FOUND;
    } else if (metadata.epoch() != expectedEpoch) {
      return Errors.INVALID_FETCH_SESSION_EPOCH;
    } else if (requestUsesTopicIds != usesTopicIds) {
      // A partition would get a second key, and its first would keep an outdated fetch offset.
      return Errors.FETCH_SESSION_TOPIC_ID_ERROR;
    }
    usesTopicIds = requestUsesTopicIds;
    expectedEpoch = FetchMetadata.nextEpoch(metadata.epoch());
    return Errors.NONE;
  }

  private void updatePartition(TopicSelector topic, FetchPartition request) {
    var key = new SessionPartition.Key(topic, request.partition());
    SessionPartition partition = partitionsByKey.get(key);
    if (partition == null) {
      if (closed || !handler.reservePartition(connection)) {
        closed = true;
        return;
      }
      partition = new SessionPartition(this, directory, key);
      partitionsByKey.put(key, partition);
    }
    partition.applyRequest(request, requestCount);
  }

  private void removePartition(SessionPartition.Key key) {
    SessionPartition partition = partitionsByKey.remove(key);
    if (partition != null) {
      partition.close();
      handler.releasePartition();
    }
  }

  /** Sends each loop its reads in one task. A reader answers at once with what it has in memory. */
  private void readReadyPartitions(PendingFetch pendingFetch) {
    if (quota.isSuspended()) {
      // A client that ignores its throttle time gets empty responses instead of timeouts.
      if (pendingFetch.isComplete()) {
        runningReaderCount = 1;
        completeReader(pendingFetch);
      }
      return;
    }
    updateTimer();
    List<SessionPartition> partitions = readyPartitions;
    readyPartitions = new ArrayList<>();
    var readsByReader = new LinkedHashMap<SessionReader, List<PartitionRead>>();
    for (SessionPartition partition : partitions) {
      PartitionRead read = partition.beginRead(pendingFetch);
      if (read != null) {
        readsByReader.computeIfAbsent(read.cursor.getReader(), _ -> new ArrayList<>()).add(read);
      }
    }
    int maxBytes =
        Math.max(1, pendingFetch.getRemainingBytes() / Math.max(1, readsByReader.size()));
    runningReaderCount = readsByReader.size() + 1;
    readsByReader.forEach((reader, reads) ->
        reader.submitReads(
            reads,
            maxBytes,
            () -> {
              reads.forEach(read -> read.partition.completeRead(read, pendingFetch));
              completeReader(pendingFetch);
            }));
    completeReader(pendingFetch);
  }

  private void completeReader(PendingFetch pendingFetch) {
    if (--runningReaderCount > 0) {
      return;
    }
    if (pendingFetch.getSizeBytes() > 0) {
      timer.recordDuration();
    }
    updateTimer();
    if (pendingFetch.isComplete() || partitionsByKey.isEmpty()) {
      fetch = null;
      timer.endRequest(pendingFetch.getSizeBytes());
      pacing = !pendingFetch.hasMore() && pendingFetch.getSizeBytes() < MAX_PACED_RESPONSE_BYTES;
      pendingFetch.sendResponse(sessionId, partitionsByKey.values());
    }
    if (closed || !(fetch == null ? waitingCalls.isEmpty() : readyPartitions.isEmpty())) {
      advanceTask.requestRun();
    }
  }

  private void releaseResources() {
    if (fetch != null) {
      fetch.cancel();
      fetch = null;
    }
    while (!waitingCalls.isEmpty()) {
      waitingCalls.remove().skipResponse();
    }
    List.copyOf(partitionsByKey.keySet()).forEach(this::removePartition);
  }
}
