package io.seglog.metadata.leader;

import io.seglog.membership.Member;
import io.seglog.metadata.operation.TopicConfigs;
import io.seglog.metadata.state.Range;
import io.seglog.metadata.state.Topic;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.RangeChangeNotice;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.rpc.Endpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Delays the success of an alter until the leaders of the topic's active segments apply its config.
 * Any later segment gets the config with its opening. A dead leader is awaited until the recovery
 * of its segment. If that lacks a follower too, both may only be cut off and still take appends, so
 * only a change that no append depends on succeeds without them.
 */
final class ConfigAnnouncer {
  /** The requester retries, and the retry finds the confirmations that have arrived meanwhile. */
  private static final Result<Empty> PENDING =
      Result.ofFailure(
          ErrorCode.OUTCOME_UNKNOWN,
          "the config is committed, and a leader of the topic's ranges has not yet confirmed it");

  /** Short, because the other operations of the same shard request wait as well. */
  private static final long REPLY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** An unanswered notice is repeated after this time, because a relay may be known by then. */
  private static final long RESEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record RequestKey(TopicId topicId, long requestId) {}

  private final ShardContext context;
  private final EventLoop eventLoop;
  private final Map<RequestKey, Announcement> announcementsByRequest =
      new TreeMap<>(
          Comparator.comparing(RequestKey::topicId).thenComparingLong(RequestKey::requestId));

  ConfigAnnouncer(ShardContext context) {
    this.context = context;
    // Without the shard's guard, so that a request is also answered after the replica has stopped.
    eventLoop = context.rpc().getEnvironment().eventLoop();
  }

  /** Call this for each attempt of an applied alter. {@code callback} may run inline. */
  void announceConfig(Topic topic, AlterTopic alter, Consumer<Result<Empty>> callback) {
    boolean affectsAppends =
        alter.getConfigChangesList().stream()
            .anyMatch(change -> TopicConfigs.affectsAppends(change.getKey()));
    announcementsByRequest
        .computeIfAbsent(new RequestKey(topic.getId(), alter.getRequestId()), Announcement::new)
        .startAttempt(createNotices(topic, affectsAppends), callback);
  }

  private Map<Endpoint, RangeChangeNotice.Builder> createNotices(
      Topic topic, boolean affectsAppends) {
    var noticesByEndpoint = new LinkedHashMap<Endpoint, RangeChangeNotice.Builder>();
    for (int index = 0; index < topic.getRangeCount(); index++) {
      Range range = topic.getRange(index);
      Member leader = range.isIdle() ? null : context.membership().findMember(range.getLeaderId());
      if (leader != null && (affectsAppends || !leader.isDead() || canRecoverSegment(range))) {
        RangeId rangeId = topic.getId().getRangeId(index);
        noticesByEndpoint
            .computeIfAbsent(
                Endpoint.ofRange(leader.info(), rangeId),
                _ ->
                    RangeChangeNotice.newBuilder()
                        .setConfig(topic.getConfig())
                        .setTopicVersion(topic.getVersion()))
            .addRanges(rangeId.toKey());
      }
    }
    return noticesByEndpoint;
  }

  /** After a follower's restart, the recovery waits for the leader. */
  private boolean canRecoverSegment(Range range) {
    var classifier = context.replicaClassifier();
    return range.findActiveSegment().orElseThrow().getReplicasList().stream()
        .skip(1)
        .allMatch(follower -> classifier.isRunning(follower) && classifier.isReadable(follower));
  }

  /** The confirmations of one alter, over all its attempts. */
  private final class Announcement {
    private final RequestKey key;
    private final Cancellable expiryTimer;
    private final Map<Endpoint, Long> sendNanosByEndpoint = new HashMap<>();
    private final Set<Endpoint> confirmedEndpoints = new HashSet<>();
    private final List<Consumer<Result<Empty>>> callbacks = new ArrayList<>();
    private Set<Endpoint> requiredEndpoints = Set.of();
    private Cancellable replyTimer = Cancellable.NONE;

    Announcement(RequestKey key) {
      this.key = key;
      expiryTimer = eventLoop.schedule(LIFETIME_NANOS, () -> announcementsByRequest.remove(key));
    }

    void startAttempt(
        Map<Endpoint, RangeChangeNotice.Builder> noticesByEndpoint,
        Consumer<Result<Empty>> callback) {
      if (callbacks.isEmpty()) {
        replyTimer = eventLoop.schedule(REPLY_TIMEOUT_NANOS, () -> completeAttempts(PENDING));
      }
      callbacks.add(callback);
      requiredEndpoints = Set.copyOf(noticesByEndpoint.keySet());
      noticesByEndpoint.forEach(this::sendNoticeIfDue);
      completeIfConfirmed();
    }

    private void sendNoticeIfDue(Endpoint endpoint, RangeChangeNotice.Builder notice) {
      long nowNanos = context.rpc().getEnvironment().clock().getNanoTime();
      Long sendNanos = sendNanosByEndpoint.get(endpoint);
      if (confirmedEndpoints.contains(endpoint)
          || (sendNanos != null && nowNanos - sendNanos < RESEND_INTERVAL_NANOS)) {
        return;
      }
      if (sendNanos != null) {
        context.relay().probeLink(endpoint);
      }
      sendNanosByEndpoint.put(endpoint, nowNanos);
      context.callReplica(
          endpoint,
          ReplicaMethods.RANGE_CHANGE,
          notice.build(),
          result -> handleAnswer(endpoint, result));
    }

    private void handleAnswer(Endpoint endpoint, Result<Empty> result) {
      if (result.isSuccess()) {
        confirmedEndpoints.add(endpoint);
        completeIfConfirmed();
      } else {
        sendNanosByEndpoint.remove(endpoint);
      }
    }

    private void completeIfConfirmed() {
      if (confirmedEndpoints.containsAll(requiredEndpoints)) {
        expiryTimer.cancel();
        announcementsByRequest.remove(key, this);
        completeAttempts(Result.DONE);
      }
    }

    private void completeAttempts(Result<Empty> result) {
      replyTimer.cancel();
      callbacks.forEach(callback -> callback.accept(result));
      callbacks.clear();
    }
  }
}
