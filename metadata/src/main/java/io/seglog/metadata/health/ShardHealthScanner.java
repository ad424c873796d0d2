package io.seglog.metadata.health;

import io.seglog.membership.placement.FailureDomains;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.metadata.state.SealedSegmentCounts;
import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.GetShardHealth;
import io.seglog.protocol.message.SegmentCounts;
import io.seglog.protocol.message.SegmentDescription;
import io.seglog.protocol.message.ShardHealth;
import io.seglog.protocol.message.StalledRange;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.SlicedIteration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Counts the segments of one shard that are stalled, under-replicated or unreadable. */
public final class ShardHealthScanner {
  public static final int MAX_STALLED_RANGE_COUNT = 10;

  /** A seal waits for two replicas, so a busy cluster always has some third copies outstanding. */
  private static final long COMPLETION_TIMEOUT_MILLIS = 10_000;

  private record ReplicaKey(long storageId, long incarnation) {}

  /** One broker identity's state and counts. Thousands of segments share each. */
  private final class ReplicaCounts {
    final int brokerId;
    final boolean lost;
    final boolean readable;
    final boolean runningUnsuspected;
    long activeCount;
    long sealedCount;

    ReplicaCounts(BrokerIdentity replica) {
      brokerId = replica.getBrokerId();
      lost = classifier.membership().isLost(replica);
      readable = classifier.isReadable(replica);
      runningUnsuspected = classifier.isRunningUnsuspected(replica);
    }
  }

  private final Map<ReplicaKey, ReplicaCounts> countsByReplica = new LinkedHashMap<>();
  private final ReplicaClassifier classifier;
  private final FailureDomains domains;
  private final ShardHealth.Builder health = ShardHealth.newBuilder();
  private final SegmentCounts.Builder counts = health.getCountsBuilder();
  private final Set<Integer> criticalBrokerIds = new TreeSet<>();
  private final Set<Long> soleCopyStorageIds = new TreeSet<>();
  private final Set<ReplicaSet> lostReplicaSets = new HashSet<>();
  private final LastCopyCheck lastCopyCheck;

  private ShardHealthScanner(GetShardHealth request, ReplicaClassifier classifier) {
    lastCopyCheck = new LastCopyCheck(request.getExclusion(), classifier.membership());
    this.classifier = classifier;
    domains = FailureDomains.of(classifier.membership());
  }

  /** Reads each topic at some time between this call and {@code callback}. */
  public static void scanShard(
      GetShardHealth request,
      EventLoop eventLoop,
      TopicTable topics,
      ReplicaClassifier classifier,
      long nowMillis,
      Consumer<ShardHealth> callback) {
    var scanner =
        new ShardHealthScanner(
            request, classifier.withAbsentStorages(request.getAbsentStorageIdsList()));
    scanner.health.setLeaderId(classifier.membership().getLocalMember().getBrokerId());
    scanner.counts.setTopicCount(topics.listTopics().size()).setRangeCount(topics.getRangeCount());
    var sealedCounts =
        new SealedSegmentCounts(
            topics,
            sealedAtMillis -> Math.abs(nowMillis - sealedAtMillis) < COMPLETION_TIMEOUT_MILLIS);
    SlicedIteration.visitItems(
        eventLoop,
        List.copyOf(topics.listTopics()).iterator(),
        topic -> {
          topic.listActiveSegments().forEach(segment -> scanner.addActiveSegment(topic, segment));
          sealedCounts.addTopic(topic);
          if (topic.isCleanupSuspended()) {
            scanner.health.setCleanupSuspended(true);
          }
          if (topic.isCleanupOverdue(nowMillis)) {
            scanner.health.setOverdueTopicCount(scanner.health.getOverdueTopicCount() + 1);
          }
          return topic.getRangeCount();
        },
        () ->
            SlicedIteration.visitItems(
                eventLoop,
                sealedCounts.iterateCounts(),
                count -> {
                  scanner.addSealedSegments(count.replicaSet(), count.segmentCount());
                  if (count.recent() && count.replicaSet().completeMask() != ReplicaSet.FULL_MASK) {
                    scanner.addRecentSegments(count.replicaSet(), count.segmentCount());
                  }
                  return 1;
                },
                () ->
                    scanner.addLostSegmentRanges(
                        eventLoop,
                        topics,
                        sealedCounts,
                        () -> callback.accept(scanner.buildHealth(request)))));
  }

  private void addLostSegmentRanges(
      EventLoop eventLoop, TopicTable topics, SealedSegmentCounts sealedCounts, Runnable callback) {
    if (lostReplicaSets.isEmpty()) {
      callback.run();
      return;
    }
    SlicedIteration.visitItems(
        eventLoop,
        List.copyOf(topics.listTopics()).iterator(),
        topic -> {
          IntStream.range(0, topic.getRangeCount())
              .mapToObj(index ->
                  sealedCounts
                      .findReplicaSet(topic.getRange(index), lostReplicaSets)
                      .map(replicaSet -> describeRange(topic, index, replicaSet.replicas())))
              .flatMap(Optional::stream)
              .limit((long) MAX_STALLED_RANGE_COUNT - health.getLostSegmentRangesCount())
              .forEach(health::addLostSegmentRanges);
          return topic.getRangeCount();
        },
        callback);
  }

  private void addActiveSegment(Topic topic, SegmentDescription description) {
    List<BrokerIdentity> replicas = description.getSegment().getReplicasList();
    counts.setActiveCount(counts.getActiveCount() + 1);
    lastCopyCheck.addActiveSegment(replicas);
    var brokerIds = new ArrayList<Integer>(replicas.size());
    var runningIds = new ArrayList<Integer>(replicas.size());
    for (BrokerIdentity replica : replicas) {
      ReplicaCounts replicaCounts = getReplicaCounts(replica);
      replicaCounts.activeCount++;
      brokerIds.add(replicaCounts.brokerId);
      if (replicaCounts.runningUnsuspected && replicaCounts.readable) {
        runningIds.add(replicaCounts.brokerId);
      }
    }
    checkColocation(brokerIds);
    if (runningIds.size() < ReplicaSet.FULL_SIZE) {
      criticalBrokerIds.addAll(runningIds);
    }
    if (runningIds.size() < ReplicaSet.FULL_SIZE - 1) {
      // The recovery, or an unclean seal, also needs the replicas that have restarted.
      criticalBrokerIds.addAll(listBrokerIds(replicas, classifier::isReadable));
    }
    if (runningIds.size() == replicas.size() || classifier.isRunning(replicas.getFirst())) {
      return;
    }
    counts.setStalledCount(counts.getStalledCount() + 1);
    if (health.getStalledRangesCount() < MAX_STALLED_RANGE_COUNT) {
      health.addStalledRanges(describeRange(topic, description.getRange().getIndex(), replicas));
    }
  }

  private StalledRange describeRange(Topic topic, int rangeIndex, List<BrokerIdentity> replicas) {
    Predicate<BrokerIdentity> isLost = classifier.membership()::isLost;
    return StalledRange.newBuilder()
        .setTopicName(topic.getName())
        .setRangeIndex(rangeIndex)
        .addAllLostBrokerIds(listBrokerIds(replicas, isLost))
        .addAllAwaitedBrokerIds(listBrokerIds(replicas, isLost.or(classifier::isLive).negate()))
        .build();
  }

  private void addSealedSegments(ReplicaSet replicaSet, long segmentCount) {
    counts.setSealedCount(counts.getSealedCount() + segmentCount);
    lastCopyCheck.addSealedSegments(replicaSet);
    boolean intact =
        replicaSet.completeMask() == ReplicaSet.FULL_MASK
            && replicaSet.replicas().size() == ReplicaSet.FULL_SIZE;
    for (BrokerIdentity replica : replicaSet.replicas()) {
      ReplicaCounts replicaCounts = getReplicaCounts(replica);
      replicaCounts.sealedCount += segmentCount;
      intact &= replicaCounts.readable;
    }
    if (intact) {
      return;
    }
    List<BrokerIdentity> copies = classifier.listReadableCopies(replicaSet);
    if (copies.isEmpty()) {
      counts.setUnreadableCount(counts.getUnreadableCount() + segmentCount);
      // An incomplete replica may hold the only copy of the batches that it has.
      criticalBrokerIds.addAll(listBrokerIds(replicaSet.replicas(), classifier::isReadable));
      if (replicaSet.hasLostAllCopies(classifier.membership()::isLost)) {
        lostReplicaSets.add(replicaSet);
      }
    } else if (copies.size() < ReplicaSet.FULL_SIZE) {
      counts.setUnderReplicatedCount(counts.getUnderReplicatedCount() + segmentCount);
    }
    if (copies.size() == 1) {
      criticalBrokerIds.add(copies.getFirst().getBrokerId());
      soleCopyStorageIds.add(copies.getFirst().getStorageId());
    }
  }

  private void addRecentSegments(ReplicaSet replicaSet, long segmentCount) {
    long healthyCount =
        replicaSet.replicas().stream()
            .filter(replica -> classifier.isHealthy(replica, replicaSet))
            .count();
    if (healthyCount == ReplicaSet.FULL_SIZE
        && classifier.listReadableCopies(replicaSet).size() == ReplicaSet.FULL_SIZE - 1) {
      counts.setCompletingCount(counts.getCompletingCount() + segmentCount);
    }
  }

  private void checkColocation(List<Integer> brokerIds) {
    int leaderId = brokerIds.getFirst();
    if (domains.classifyReplicas(leaderId, brokerIds.subList(1, brokerIds.size()))
        == FailureDomains.Colocation.LEADER_AND_FOLLOWER) {
      counts.setColocatedCount(counts.getColocatedCount() + 1);
      if (!health.getCriticalDomainsList().contains(domains.getDomain(leaderId))) {
        health.addCriticalDomains(domains.getDomain(leaderId));
      }
    }
  }

  private ReplicaCounts getReplicaCounts(BrokerIdentity replica) {
    return countsByReplica.computeIfAbsent(
        new ReplicaKey(replica.getStorageId(), replica.getIncarnation()),
        _ -> new ReplicaCounts(replica));
  }

  private ShardHealth buildHealth(GetShardHealth request) {
    if (request.hasDetailedBrokers()) {
      var brokerIds = new HashSet<>(request.getDetailedBrokers().getBrokerIdsList());
      countsByReplica.values().removeIf(replica -> !brokerIds.contains(replica.brokerId));
    }
    var activeCounts = new TreeMap<Integer, Long>();
    var segmentCounts = new TreeMap<Integer, Long>();
    for (ReplicaCounts replicaCounts : countsByReplica.values()) {
      if (replicaCounts.activeCount > 0) {
        activeCounts.merge(replicaCounts.brokerId, replicaCounts.activeCount, Long::sum);
      }
      if (!replicaCounts.lost) {
        segmentCounts.merge(
            replicaCounts.brokerId,
            replicaCounts.activeCount + replicaCounts.sealedCount,
            Long::sum);
      }
    }
    return health
        .putAllActiveCountsByBroker(activeCounts)
        .putAllSegmentCountsByBroker(segmentCounts)
        .setExclusionEffect(lastCopyCheck.getEffect())
        .addAllCriticalBrokerIds(criticalBrokerIds)
        .addAllSoleCopyStorageIds(soleCopyStorageIds)
        .addAllStorageIds(
            countsByReplica.keySet().stream().map(ReplicaKey::storageId).distinct().toList())
        .build();
  }

  private static List<Integer> listBrokerIds(
      List<BrokerIdentity> replicas, Predicate<BrokerIdentity> predicate) {
    return replicas.stream().filter(predicate).map(BrokerIdentity::getBrokerId).toList();
  }
}
