package io.seglog.kafka.metadata;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.membership.Member;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.FindOffsetRequest;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.rpc.Endpoint;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes the recoveries urgent that a Kafka client may wait for. A follower recovers an inactive
 * range in the background unless a request waits for it. A native client sends that request itself,
 * but a Kafka client only refreshes its metadata, so its broker sends an offset query instead.
 */
final class RecoveryRequester {
  private static final int MAX_RANGE_COUNT = 8192;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A follower that has not detected the failure yet answers at once. */
  private static final long REPEAT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final AdapterContext context;
  private final Set<RangeId> requestedIds = new HashSet<>();

  RecoveryRequester(AdapterContext context) {
    this.context = context;
  }

  /** Covers the active segments of {@code topic} whose leader is suspected or dead. */
  void requestRecoveries(TopicInfo topic) {
    for (int index = 0; index < topic.getRoutesCount(); index++) {
      Route route = topic.getRoutes(index);
      if (route.getFollowerIdsCount() > 0 && findLiveBroker(route.getLeaderId()) == null) {
        requestRecovery(TopicId.fromKey(topic.getTopicId()).getRangeId(index), route);
      }
    }
  }

  private void requestRecovery(RangeId rangeId, Route route) {
    Member follower = selectFollower(rangeId, route);
    if (follower == null || requestedIds.size() >= MAX_RANGE_COUNT || !requestedIds.add(rangeId)) {
      return;
    }
    var request =
        FindOffsetRequest.newBuilder()
            .setRange(rangeId.toKey())
            .setTimestamp(ClientMethods.EARLIEST_TIMESTAMP)
            .build();
    context
        .localLoop()
        .context()
        .rpc()
        .call(
            Endpoint.ofRange(follower.info(), rangeId),
            ClientMethods.FIND_OFFSET,
            request,
            TIMEOUT_NANOS,
            _ ->
                context
                    .getEventLoop()
                    .schedule(REPEAT_DELAY_NANOS, () -> requestedIds.remove(rangeId)));
  }

  private @Nullable Member selectFollower(RangeId rangeId, Route route) {
    int followerCount = route.getFollowerIdsCount();
    Member follower = null;
    for (int step = 0; follower == null && step < followerCount; step++) {
      int index = (rangeId.getRecovererIndex(followerCount) + step) % followerCount;
      follower = findLiveBroker(route.getFollowerIds(index));
    }
    return follower;
  }

  private @Nullable Member findLiveBroker(int brokerId) {
    Member member = context.getMembership().findMember(brokerId);
    return member != null && member.liveness() == Liveness.ALIVE ? member : null;
  }
}
