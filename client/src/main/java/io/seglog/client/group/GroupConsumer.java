package io.seglog.client.group;

import io.seglog.client.common.Arguments;
import io.seglog.client.common.ClientLoop;
import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.AssignmentException;
import io.seglog.client.consumer.ConsumerRecord;
import io.seglog.client.group.GroupSession.Assignment;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.message.TopicOffsets;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a share of the ranges of some topics, as a member of a consumer group. Native and Kafka
 * consumers share groups and committed offsets. One thread polls and commits; any thread may close.
 *
 * <p>Delivery is at least once. A record counts as processed when the caller polls again or
 * commits, and no other record is ever committed. Whoever reads a range next resumes at its last
 * commit.
 */
public final class GroupConsumer implements ClientLoop.Resource {
  private static final Logger LOG = LoggerFactory.getLogger(GroupConsumer.class);
  private static final long AUTO_COMMIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How often a waiting poll looks for a new assignment. */
  private static final long POLL_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ClientLoop loop;
  private final GroupConsumerConfig config;
  private final AssignedRanges ranges;
  private final AtomicBoolean closed = new AtomicBoolean();

  /** The offsets that automatic commits store. */
  private final Map<TopicRange, Long> processedOffsets = new LinkedHashMap<>();

  /** The greatest position at a revocation, in any topic of a name. Keys have no recreations. */
  private final Map<TopicRange, Long> revokedPositions = new HashMap<>();

  /** The ranges whose last commit has failed. The next poll returns to their committed offsets. */
  private final Set<TopicRange> uncommittedRanges = new LinkedHashSet<>();

  private volatile Assignment latestAssignment = Assignment.NONE;
  private volatile @Nullable Failure heartbeatRefusal;
  private volatile long lastPollNanos;
  private volatile Assignment appliedAssignment = Assignment.NONE;

  /** Completes with the offsets that the last commit stored, which need not be sent again. */
  private CompletableFuture<Map<TopicRange, Long>> lastCommit =
      CompletableFuture.completedFuture(Map.of());

  private long lastAutoCommitNanos;
  private boolean hasLeftGroup;

  /** Confined to the event loop. */
  private @Nullable GroupSession session;

  /** Use {@code SeglogClient.createGroupConsumer}. */
  public GroupConsumer(ClientLoop loop, GroupConsumerConfig config) {
    this.loop = loop;
    this.config = config;
    ranges =
        new AssignedRanges(
            loop,
            config,
            offsets -> submitCommit(offsets, /* isRetried= */ false),
            this::submitInitialOffsets);
    lastPollNanos = getNanoTime();
    lastAutoCommitNanos = lastPollNanos;
    loop.addResource(this);
    loop.execute(this::getSession);
  }

  /**
   * Applies a new assignment, if any, and returns the next records. The list is empty after {@code
   * timeout}, and once the consumer is closed.
   *
   * @throws AssignmentException if a range cannot be read. After {@code OFFSET_OUT_OF_RANGE},
   *     further polls continue at the range's earliest record.
   * @throws SeglogException if the coordinator refuses the member, or the thread is interrupted
   */
  public List<ConsumerRecord> poll(Duration timeout) {
    // Each check precedes the monitor, whose holder may be waiting for the event loop.
    loop.requireOtherThread();
    return pollRecords(timeout);
  }

  private synchronized List<ConsumerRecord> pollRecords(Duration timeout) {
    rewindUncommittedRanges();
    long startNanos = getNanoTime();
    long timeoutNanos = Math.max(0, TimeUnit.NANOSECONDS.convert(timeout));
    while (!closed.get()) {
      lastPollNanos = getNanoTime();
      throwHeartbeatRefusal();
      if (config.autoCommit()) {
        processedOffsets.putAll(ranges.getPositions());
      }
      applyAssignment(latestAssignment);
      if (lastCommit.isDone()
          && lastPollNanos - lastAutoCommitNanos >= AUTO_COMMIT_INTERVAL_NANOS) {
        startAutoCommit();
      }
      long remainingNanos = timeoutNanos - (getNanoTime() - startNanos);
      List<ConsumerRecord> records =
          ranges.pollRecords(Duration.ofNanos(Math.min(remainingNanos, POLL_STEP_NANOS)));
      if (!records.isEmpty() || remainingNanos <= POLL_STEP_NANOS) {
        return records;
      }
    }
    return List.of();
  }

  /** Returns the ranges of this member as of the last poll. */
  public Set<TopicRange> getAssignment() {
    return Collections.unmodifiableSet(appliedAssignment.topicIdsByRange().keySet());
  }

  /** Commits every record that a poll has returned, like {@link #commit(Map)}. */
  public void commit() {
    loop.requireOtherThread();
    synchronized (this) {
      commitOffsets(ranges.getPositions());
    }
  }

  /**
   * Stores the offset of the next record to process for each range, and returns once they are
   * durable.
   *
   * @throws SeglogException if any topic failed; the others may be committed. After {@code
   *     UNKNOWN_MEMBER} or a retryable failure, keep polling: the uncommitted records are delivered
   *     again, unless a repeated commit succeeds first. {@code UNKNOWN_TOPIC} refuses an offset
   *     that may belong to a deleted topic. Take each range from {@link ConsumerRecord#range},
   *     which tells such a topic from its successor.
   */
  public void commit(Map<TopicRange, Long> offsets) {
    loop.requireOtherThread();
    commitOffsets(offsets);
  }

  private synchronized void commitOffsets(Map<TopicRange, Long> offsets) {
    Map<TopicRange, TopicRange> assignedRanges =
        getAssignment().stream()
            .collect(Collectors.toMap(range -> range.withRecreationCount(0), range -> range));
    var validOffsets = new LinkedHashMap<TopicRange, Long>();
    var refusedOffsets = new LinkedHashMap<TopicRange, Long>();
    offsets.forEach((range, offset) -> {
      Arguments.checkInterval("offset", offset, 0L, Long.MAX_VALUE);
      TopicRange assigned = assignedRanges.get(range.withRecreationCount(0));
      if (assigned == null) {
        throw new IllegalArgumentException("range " + range + " is not assigned to this member");
      }
      // A caller's map keeps the entry of a deleted topic beside that of its successor.
      if (offsets.containsKey(assigned)) {
        validOffsets.put(assigned, offsets.get(assigned));
      } else {
        (isOnlyOfAssignedTopic(assigned, offset) ? validOffsets : refusedOffsets)
            .put(assigned, offset);
      }
    });
    storeOffsets(validOffsets);
    refusedOffsets.keySet().removeAll(validOffsets.keySet());
    if (!refusedOffsets.isEmpty()) {
      throw new SeglogException(
          Failures.create(
              ErrorCode.UNKNOWN_TOPIC,
              "offsets=%s may belong to a deleted topic; commit those of the recreated one under ConsumerRecord.range()"
                  .formatted(refusedOffsets)));
    }
  }

  /** Returns whether polls have reached {@code offset} in this topic, and in no deleted one. */
  private boolean isOnlyOfAssignedTopic(TopicRange assigned, long offset) {
    return offset <= ranges.getPositions().getOrDefault(assigned, 0L)
        && offset > revokedPositions.getOrDefault(assigned.withRecreationCount(0), -1L);
  }

  private void storeOffsets(Map<TopicRange, Long> offsets) {
    if (!offsets.isEmpty()) {
      uncommittedRanges.addAll(offsets.keySet());
      lastCommit = CompletableFuture.completedFuture(Map.of());
      Map<TopicRange, Long> stored = loop.awaitFuture(submitCommit(offsets, /* isRetried= */ true));
      lastCommit = CompletableFuture.completedFuture(stored);
      uncommittedRanges.removeAll(stored.keySet());
      if (config.autoCommit()) {
        processedOffsets.putAll(stored);
      }
    }
  }

  private void rewindUncommittedRanges() {
    if (!uncommittedRanges.isEmpty() && !closed.get()) {
      List<TopicRange> rewoundRanges = List.copyOf(uncommittedRanges);
      uncommittedRanges.clear();
      removeRanges(rewoundRanges);
      ranges.addRanges(rewoundRanges);
    }
  }

  private void removeRanges(List<TopicRange> removedRanges) {
    removedRanges.forEach(processedOffsets::remove);
    for (TopicRange range : removedRanges) {
      revokedPositions.merge(
          range.withRecreationCount(0), ranges.getPositions().getOrDefault(range, 0L), Math::max);
    }
    ranges.removeRanges(removedRanges);
  }

  /**
   * Commits the processed records and leaves the group. The records of the last poll are delivered
   * again unless the caller has committed them, because closing may be the result of an exception.
   */
  @Override
  public void close() {
    loop.requireOtherThread();
    closed.set(true);
    synchronized (this) {
      if (hasLeftGroup) {
        return;
      }
      hasLeftGroup = true;
      try {
        completeAutoCommit();
      } finally {
        ranges.close();
        loop.awaitOperation(callback -> getSession().leaveGroup(callback));
        loop.removeResource(this);
      }
    }
  }

  @Override
  public void handleInternalError(Failure failure) {
    ranges.handleInternalError(failure);
  }

  private void applyAssignment(Assignment next) {
    if (next.version() == appliedAssignment.version()) {
      return;
    }
    List<TopicRange> revokedRanges = subtractRanges(appliedAssignment, next);
    if (!revokedRanges.isEmpty()) {
      completeAutoCommit();
      lastCommit = CompletableFuture.completedFuture(Map.of());
      removeRanges(revokedRanges);
    }
    ranges.addRanges(subtractRanges(next, appliedAssignment));
    appliedAssignment = next;
    loop.execute(() -> getSession().confirmAssignment(next));
  }

  private static List<TopicRange> subtractRanges(Assignment first, Assignment second) {
    Map<TopicRange, TopicKey> retained =
        first.memberId().equals(second.memberId()) ? second.topicIdsByRange() : Map.of();
    return first.topicIdsByRange().entrySet().stream()
        .filter(range -> !retained.entrySet().contains(range))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A failed automatic commit only causes redelivery, and the next one repeats its offsets. */
  private void startAutoCommit() {
    lastAutoCommitNanos = getNanoTime();
    if (!processedOffsets.isEmpty() && !processedOffsets.equals(lastCommit.getNow(Map.of()))) {
      lastCommit =
          submitCommit(processedOffsets, /* isRetried= */ false)
              .exceptionally(cause -> {
                LOG.warn(
                    "an automatic commit of group {} failed: {}",
                    Failures.quoteText(config.group()),
                    cause.getMessage());
                return Map.of();
              });
    }
  }

  private void completeAutoCommit() {
    startAutoCommit();
    loop.awaitFuture(lastCommit);
  }

  private CompletableFuture<Map<TopicRange, Long>> submitCommit(
      Map<TopicRange, Long> offsets, boolean isRetried) {
    Assignment owner = appliedAssignment;
    Map<TopicRange, Long> copy = new LinkedHashMap<>(offsets);
    return loop.submitOperation(callback ->
        getSession()
            .commitOffsets(
                owner,
                copy,
                isRetried ? loop.getContext().getConfig().timeout().toNanos() : 0,
                result -> callback.accept(result.map(_ -> copy))));
  }

  private CompletableFuture<GroupOffsetsResponse> submitInitialOffsets(TopicOffsets offsets) {
    return loop.submitOperation(callback -> getSession().commitInitialOffsets(offsets, callback));
  }

  private void throwHeartbeatRefusal() {
    Failure refusal = heartbeatRefusal;
    if (refusal != null) {
      heartbeatRefusal = null;
      throw new SeglogException(refusal);
    }
  }

  private GroupSession getSession() {
    if (session == null) {
      session =
          new GroupSession(
              loop.getContext(),
              config,
              () -> getNanoTime() - lastPollNanos < config.maxPollInterval().toNanos(),
              result -> {
                if (result.isSuccess()) {
                  latestAssignment = result.getValue();
                } else {
                  heartbeatRefusal = result.getFailure();
                }
              });
      session.setLatestStartSupplier(ranges::getLatestStart);
    }
    return session;
  }

  private long getNanoTime() {
    return loop.getClock().getNanoTime();
  }
}
