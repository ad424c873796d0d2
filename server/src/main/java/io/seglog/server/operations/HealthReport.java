package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.placement.FailureDomains;
import io.seglog.metadata.hosting.placement.ShardPlacement;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.Problem;
import io.seglog.protocol.message.SegmentCounts;
import io.seglog.protocol.message.ShardHealth;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.raft.RecoveryState;
import io.seglog.protocol.message.raft.ShardMemberStatus;
import io.seglog.runtime.rpc.PeerProtocol;
import io.seglog.runtime.rpc.RefusedBrokers;
import io.seglog.server.degradation.DegradationReport;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Turns the member table and the shards' answers into problems, remedies and stop blockers. */
final class HealthReport {
  private static final int MAX_LISTED_ID_COUNT = 12;

  private final Membership membership;
  private final RefusedBrokers refusedBrokers;
  private final FailureDomains domains;
  private final ClusterHealth.Builder health = ClusterHealth.newBuilder();
  private final RangeProblems rangeProblems = new RangeProblems(health);
  private final Set<Integer> unavailableShardIds = new TreeSet<>();
  private final Set<Integer> awaitedVoterIds = new TreeSet<>();
  private final Set<Integer> degradedShardIds = new TreeSet<>();
  private final Set<Integer> fullShardIds = new TreeSet<>();
  private final Set<Integer> fullRegisterShardIds = new TreeSet<>();
  private final Set<Integer> fullOffsetShardIds = new TreeSet<>();
  private final Set<Integer> suspendedShardIds = new TreeSet<>();
  private final Set<Integer> overdueShardIds = new TreeSet<>();
  private final Set<Integer> lostShardIds = new TreeSet<>();
  private final Set<Integer> colocatedShardIds = new TreeSet<>();
  private final Set<String> criticalDomains = new TreeSet<>();
  private final Set<Long> storageIds = new TreeSet<>();
  private final Set<Long> soleCopyStorageIds = new TreeSet<>();
  private final Set<Integer> unauditedBrokerIds = new TreeSet<>();
  private final Map<Integer, Set<Integer>> auditedShardIdsByBroker;
  private final Map<Integer, Integer> voterCountsByShard = new TreeMap<>();
  private boolean hasUnknownMembers;

  /** {@code auditedShardIdsByBroker} has the brokers whose audit was incomplete before the scan. */
  HealthReport(
      Membership membership,
      RefusedBrokers refusedBrokers,
      Map<Integer, Set<Integer>> auditedShardIdsByBroker) {
    this.auditedShardIdsByBroker = auditedShardIdsByBroker;
    this.membership = membership;
    this.refusedBrokers = refusedBrokers;
    domains = FailureDomains.of(membership);
  }

  boolean isUnavailable(ShardInfo shard) {
    return unavailableShardIds.contains(shard.getShardId());
  }

  /** Adds the voters of a shard that did not answer. */
  void addUnavailableVoters(QuorumGuard.Voters voters) {
    if (!voters.canReachQuorum()) {
      lostShardIds.add(voters.shardId());
    }
  }

  void addUnavailableShard(ShardInfo shard) {
    unavailableShardIds.add(shard.getShardId());
    blockStops(
        shard.getVoterIdsList(),
        "it votes in shard %d, which has no quorum".formatted(shard.getShardId()));
    awaitedVoterIds.addAll(
        listBrokerIds(member ->
            member.liveness() != Liveness.ALIVE
                && shard.getVoterIdsList().contains(member.getBrokerId())));
  }

  /**
   * Adds a shard that answered. {@code members} is its leader's view, or empty if that is unknown.
   */
  void addShard(ShardInfo shard, ShardHealth shardHealth, List<ShardMemberStatus> members) {
    SegmentCounts.Builder total = health.getCountsBuilder();
    SegmentCounts counts = shardHealth.getCounts();
    total
        .setTopicCount(total.getTopicCount() + counts.getTopicCount())
        .setRangeCount(total.getRangeCount() + counts.getRangeCount())
        .setActiveCount(total.getActiveCount() + counts.getActiveCount())
        .setSealedCount(total.getSealedCount() + counts.getSealedCount())
        .setStalledCount(total.getStalledCount() + counts.getStalledCount())
        .setUnderReplicatedCount(total.getUnderReplicatedCount() + counts.getUnderReplicatedCount())
        .setCompletingCount(total.getCompletingCount() + counts.getCompletingCount())
        .setColocatedCount(total.getColocatedCount() + counts.getColocatedCount())
        .setUnreadableCount(total.getUnreadableCount() + counts.getUnreadableCount());
    shardHealth
        .getSegmentCountsByBrokerMap()
        .forEach((brokerId, count) ->
            health.putSegmentCountsByBroker(
                brokerId, health.getSegmentCountsByBrokerOrDefault(brokerId, 0) + count));
    shardHealth
        .getActiveCountsByBrokerMap()
        .forEach((brokerId, count) ->
            health.putActiveCountsByBroker(
                brokerId, health.getActiveCountsByBrokerOrDefault(brokerId, 0) + count));
    storageIds.addAll(shardHealth.getStorageIdsList());
    soleCopyStorageIds.addAll(shardHealth.getSoleCopyStorageIdsList());
    auditedShardIdsByBroker.forEach((brokerId, shardIds) -> {
      if (!shardIds.contains(shard.getShardId())) {
        unauditedBrokerIds.add(brokerId);
      }
    });
    members.forEach(member -> storageIds.add(member.getMember().getStorageId()));
    hasUnknownMembers |= members.isEmpty();
    if (shardHealth.getCleanupSuspended()) {
      suspendedShardIds.add(shard.getShardId());
    }
    if (shardHealth.getOverdueTopicCount() > 0) {
      overdueShardIds.add(shard.getShardId());
    }
    if (shardHealth.getFull()) {
      fullShardIds.add(shard.getShardId());
    }
    if (shardHealth.getRegistersFull()) {
      fullRegisterShardIds.add(shard.getShardId());
    }
    if (shardHealth.getOffsetsFull()) {
      fullOffsetShardIds.add(shard.getShardId());
    }
    rangeProblems.addShard(shardHealth);
    criticalDomains.addAll(shardHealth.getCriticalDomainsList());
    blockStops(
        shardHealth.getCriticalBrokerIdsList(), "a segment on it has too few other live replicas");

    List<ShardMemberStatus> voters = members.stream().filter(ShardMemberStatus::getVoter).toList();
    // A lost voter is removed before its replacement is promoted. A move has no learner meanwhile.
    if (voters.size() % 2 == 0 && (voters.size() == 2 || voters.size() < members.size())) {
      degradedShardIds.add(shard.getShardId());
    }
    if (members.isEmpty()) {
      degradedShardIds.add(shard.getShardId());
    } else {
      voterCountsByShard.put(shard.getShardId(), voters.size());
    }
    addVoters(shard, voters);
  }

  private void addVoters(ShardInfo shard, List<ShardMemberStatus> voters) {
    domains
        .findDominantDomain(voters.stream().map(voter -> voter.getMember().getBrokerId()).toList())
        .ifPresent(domain -> {
          colocatedShardIds.add(shard.getShardId());
          criticalDomains.add(domain);
        });
    List<Integer> currentVoterIds =
        voters.stream()
            .filter(voter ->
                voter.getReachable()
                    && !voter.getLost()
                    && !isUnableToWrite(voter.getMember().getBrokerId())
                    && voter.getRecoveryState() == RecoveryState.RECOVERED)
            .map(voter -> voter.getMember().getBrokerId())
            .toList();
    if (currentVoterIds.size() < voters.size()) {
      degradedShardIds.add(shard.getShardId());
    }
    if (currentVoterIds.size() - 1 <= voters.size() / 2) {
      boolean hasMajority = currentVoterIds.size() > voters.size() / 2;
      blockStops(
          hasMajority ? currentVoterIds : shard.getVoterIdsList(),
          "shard %d would lose its quorum".formatted(shard.getShardId()));
    }
  }

  /** An idle voter answers heartbeats without its disk, and fails at the next write. */
  private boolean isUnableToWrite(int brokerId) {
    Member member = membership.findMember(brokerId);
    return member != null
        && (member.load().getStorageDown() || member.load().getCannotWriteShards());
  }

  ClusterHealth buildHealth() {
    List<Integer> acceptingIds = listBrokerIds(Member::acceptsSegments);
    if (acceptingIds.size() < ReplicaSet.FULL_SIZE) {
      blockStops(acceptingIds, "fewer than two other brokers accept segments");
      addProblem(
          acceptingIds.size() < 2,
          "only %d brokers accept new segments".formatted(acceptingIds.size()),
          "start, activate or add brokers");
    }
    if (!membership.isReady()) {
      addProblem(
          false,
          "broker %d has not joined the cluster"
              .formatted(membership.getLocalMember().getBrokerId()),
          "read its log; if its volume is not mounted, mount it and restart the broker");
    }
    addShardProblems();
    addVoterCountProblem(ShardPlacement.computeVoterCount(acceptingIds.size()));
    addAuditProblem();
    rangeProblems.addProblems();
    addRangeLimitProblem();
    addSegmentProblems(health.getCounts());
    addTwoCopyProblem();
    addColocationProblem();
    addBrokerProblems();
    addInvalidFileProblem();
    blockStopsBesideStoppingBrokers();
    if (unavailableShardIds.isEmpty() && !hasUnknownMembers) {
      health.addAllStorageIds(storageIds);
    }
    return health
        .addAllUnavailableShardIds(unavailableShardIds)
        .addAllSoleCopyStorageIds(soleCopyStorageIds)
        .addAllUnauditedBrokerIds(unauditedBrokerIds)
        .addAllCleanupSuspendedShardIds(suspendedShardIds)
        .build();
  }

  private void addBrokerProblems() {
    addBrokerProblem(
        member ->
            member.liveness() != Liveness.ALIVE
                && refusedBrokers.containsBroker(member.getBrokerId()),
        "brokers that are refused because they run a release before 0.5: ",
        "start each with 0.5; the upgrade step is to " + PeerProtocol.UPGRADE_STEP);
    addBrokerProblem(
        member -> member.liveness() != Liveness.ALIVE,
        "unreachable brokers: ",
        "restart each; if its disk is gone for good, run: seglog broker declare-lost ID");
    membership.listMembers().stream()
        .filter(member -> !member.isDead() && member.isDegraded())
        .limit(MAX_LISTED_ID_COUNT)
        .map(DegradationReport::createProblem)
        .forEach(health::addProblems);
    addBrokerProblem(
        member -> !member.isDead() && member.load().getAccessPolicyLags(),
        "brokers that may lack changes of users, access rules or quotas: ",
        "restore their network and the shards; if a shard was recovered, run: seglog access list");
    addBrokerProblem(
        member -> !member.isDead() && member.load().getUnconnectable(),
        "brokers to which their peers cannot connect: ",
        "check the certificate's expiry, the firewall and the log of each");
    addBrokerProblem(
        member -> !member.isDead() && member.load().getRefusesSegments(),
        "brokers with a nearly full, hung or failed disk: ",
        "run: seglog broker status ID; then free space, or replace the disk and restart the"
            + " broker");
    addBrokerProblem(
        member -> !member.isDead() && member.load().getMemoryExhausted(),
        "brokers that have reached state.bytes: ",
        "delete topics, raise the heap size, or add brokers");
    addBrokerProblem(
        member -> !member.isDead() && member.load().getRefusesProducers(),
        "brokers that refuse new producers at a limit on producer state: ",
        "reuse producers, add ranges to their topic, or raise the heap size; their error names the"
            + " limit");
  }

  private void addInvalidFileProblem() {
    Predicate<Member> isAffected =
        member -> !member.isDead() && member.load().getHasInvalidSecurityFile();
    addBrokerProblem(
        isAffected,
        "brokers that ignore an invalid file in security.dir, and could not start with it: ",
        "correct the file that the log of each names");
    blockStops(
        listBrokerIds(isAffected), "it could not start again with an invalid file in security.dir");
  }

  /** The shards still count the votes and copies of a broker whose exit is certain. */
  private void blockStopsBesideStoppingBrokers() {
    List<Integer> stoppingIds =
        listBrokerIds(member -> !member.isDead() && member.state() == BrokerState.STOPPING);
    if (!stoppingIds.isEmpty()) {
      blockRemainingStops(
          member -> !stoppingIds.contains(member.getBrokerId()),
          "other brokers are stopping: " + formatIds(stoppingIds));
    }
  }

  private void addVoterCountProblem(int expectedVoterCount) {
    List<Integer> shardIds =
        voterCountsByShard.entrySet().stream()
            .filter(entry -> entry.getValue() < expectedVoterCount)
            .map(Map.Entry::getKey)
            .toList();
    if (!shardIds.isEmpty()) {
      addProblem(
          false,
          "shards with fewer than %d voters: %s".formatted(expectedVoterCount, formatIds(shardIds)),
          "wait until they have added voters; see: seglog shard list");
    }
  }

  private void addAuditProblem() {
    if (!unauditedBrokerIds.isEmpty()) {
      String description =
          "restarted brokers that have not yet reported which replicas they lack: "
              + formatIds(unauditedBrokerIds);
      addProblem(false, description, "wait; if this persists, read their logs");
      blockRemainingStops(
          member -> !unauditedBrokerIds.equals(Set.of(member.getBrokerId())),
          "there are " + description);
    }
  }

  /** Keeps the more specific reason of a broker that already has one. */
  private void blockRemainingStops(Predicate<Member> isAffected, String reason) {
    blockStops(
        listBrokerIds(
            isAffected.and(
                member -> !member.isDead() && !health.containsStopBlockers(member.getBrokerId()))),
        reason);
  }

  private void addShardProblems() {
    if (!unavailableShardIds.isEmpty()) {
      blockRemainingStops(
          _ -> true,
          "it may hold the last copy of a segment in shards that do not answer: "
              + formatIds(unavailableShardIds));
      addProblem(
          true,
          "shards without a quorum, whose topics refuse lookups and rolls: "
              + formatIds(unavailableShardIds),
          describeQuorumRemedy());
    }
    if (!overdueShardIds.isEmpty()) {
      addProblem(
          false,
          "recovered shards in which retention or compaction is due, but suspended: "
              + formatIds(overdueShardIds),
          "check the configs of their topics, which may be outdated, then run: seglog shard"
              + " resume-cleanup ID");
    }
    if (!fullShardIds.isEmpty()) {
      addProblem(
          true,
          "shards at the limit of metadata.state.bytes, which refuse new segments: "
              + formatIds(fullShardIds),
          "shorten retention, trim or delete topics, or raise the heap size or"
              + " metadata.state.bytes");
    }
    if (!fullRegisterShardIds.isEmpty()) {
      addProblem(
          true,
          "shards whose registers are full, which refuse new transactional ids, users and rules: "
              + formatIds(fullRegisterShardIds),
          "shorten transaction.id.retention, or raise the heap size, metadata.state.bytes or"
              + " metadata.shard.max.register.bytes");
    }
    if (!fullOffsetShardIds.isEmpty()) {
      addProblem(
          true,
          "shards that refuse new committed offsets: " + formatIds(fullOffsetShardIds),
          "delete unused groups, or raise the heap size, metadata.state.bytes or"
              + " metadata.shard.max.offset.bytes");
    }
    if (!degradedShardIds.isEmpty()) {
      addProblem(
          false,
          "shards with a voter that is unreachable or catching up: " + formatIds(degradedShardIds),
          "wait for its return or replacement; see: seglog shard list");
    }
  }

  private String describeQuorumRemedy() {
    String command =
        "seglog shard recover %s --accept-data-loss"
            .formatted(unavailableShardIds.size() == 1 ? formatIds(unavailableShardIds) : "ID");
    if (!lostShardIds.isEmpty()) {
      return "half or more of the voters of shards %s have lost or damaged disks; %srun for each: %s"
          .formatted(
              formatIds(lostShardIds),
              awaitedVoterIds.isEmpty()
                  ? ""
                  : "restart those of brokers %s that can return, then "
                      .formatted(formatIds(awaitedVoterIds)),
              command);
    }
    return (awaitedVoterIds.isEmpty()
            ? "if no election ends this, read the logs of the voters in: seglog shard list"
            : describeAwaitedBrokers(awaitedVoterIds))
        + "; if half or more of a shard's voters cannot return, run: "
        + command;
  }

  private void addTwoCopyProblem() {
    Predicate<Member> isAffected =
        member -> !member.isDead() && member.load().getTwoCopyBytes() > 0;
    long sizeBytes =
        membership.listMembers().stream()
            .filter(isAffected)
            .mapToLong(member -> member.load().getTwoCopyBytes())
            .sum();
    addBrokerProblem(
        isAffected,
        "about %d bytes of active segments have two copies, on leaders: ".formatted(sizeBytes),
        "bring their followers back, which then catch up; after 30 s the segments roll to other"
            + " brokers, if there are enough");
  }

  private void addColocationProblem() {
    if (!criticalDomains.isEmpty()) {
      addProblem(
          false,
          "%d active segments and %d shards would stall in an outage of %s"
              .formatted(
                  health.getCounts().getColocatedCount(),
                  colocatedShardIds.size(),
                  formatIds(criticalDomains)),
          "stop only one broker there at a time; the replicas spread by themselves once brokers"
              + " elsewhere accept segments");
    }
  }

  private void addRangeLimitProblem() {
    List<Integer> brokerIds =
        listBrokerIds(member -> !member.isDead() && member.load().getRefusesRanges());
    if (!brokerIds.isEmpty()) {
      addProblem(
          true,
          "brokers that refuse appends and reads of ranges for which no broker has memory: "
              + formatIds(brokerIds),
          "add brokers, raise the heap size, or delete topics");
    }
  }

  private void addSegmentProblems(SegmentCounts counts) {
    if (counts.getUnreadableCount() > 0) {
      addProblem(
          true,
          counts.getUnreadableCount() + " sealed segments have no complete copy on a live broker",
          rangeProblems.hasLostSegment()
              ? "resolve the problems of the ranges that are named, and repeat the command"
              : "restart the unreachable brokers on their old disks");
    }
    if (counts.getUnderReplicatedCount() > counts.getCompletingCount()) {
      addProblem(
          false,
          counts.getUnderReplicatedCount() + " sealed segments have fewer than three live copies",
          "wait for repair, which needs a spare broker and starts after repair.grace.period");
    }
  }

  private void addBrokerProblem(Predicate<Member> isAffected, String description, String remedy) {
    List<Integer> brokerIds = listBrokerIds(isAffected);
    if (!brokerIds.isEmpty()) {
      addProblem(false, description + formatIds(brokerIds), remedy);
    }
  }

  private void addProblem(boolean unavailable, String description, String remedy) {
    health.addProblems(
        Problem.newBuilder()
            .setUnavailable(unavailable)
            .setDescription(description)
            .setRemedy(remedy));
  }

  private void blockStops(List<Integer> brokerIds, String reason) {
    brokerIds.forEach(brokerId -> health.putStopBlockers(brokerId, reason));
  }

  private List<Integer> listBrokerIds(Predicate<Member> predicate) {
    return membership.listMembers().stream()
        .filter(predicate)
        .filter(member -> !membership.isLost(member.identity()))
        .map(Member::getBrokerId)
        .toList();
  }

  static String describeAwaitedBrokers(Collection<Integer> brokerIds) {
    return "restart brokers %s with their volumes mounted; for each whose disk is gone for good, run: seglog broker declare-lost ID"
        .formatted(formatIds(brokerIds));
  }

  static String formatIds(Collection<?> ids) {
    String text =
        ids.stream()
            .limit(MAX_LISTED_ID_COUNT)
            .map(String::valueOf)
            .collect(Collectors.joining(", "));
    return ids.size() > MAX_LISTED_ID_COUNT
        ? text + " and " + (ids.size() - MAX_LISTED_ID_COUNT) + " more"
        : text;
  }
}
