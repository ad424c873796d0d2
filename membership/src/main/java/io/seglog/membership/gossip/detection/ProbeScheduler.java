package io.seglog.membership.gossip.detection;

import io.seglog.membership.Member;
import io.seglog.membership.Placement;
import io.seglog.membership.gossip.table.BrokerIdSet;
import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.membership.gossip.table.PlacementVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Chooses the probe targets. Even ticks probe the next ALIVE broker on a ring, which bounds the
 * detection time of a single failure. Odd ticks cycle through the placement peers, which detects
 * correlated failures and refreshes the peers' load; an idle broker does so less often.
 */
public final class ProbeScheduler {
  private static final int ESCALATED_SUCCESSOR_COUNT = 6;
  private static final int RECONNECT_INTERVAL_TICKS = 3;
  private static final int NEW_PEER_INTERVAL_TICKS = 4;

  /**
   * Thread wakeups dominate idle CPU time. The value is even, to share a successor probe's tick.
   */
  private static final int IDLE_PEER_INTERVAL_TICKS = 16;

  /** Limits the pings that one unreachable member gets from the whole cluster per interval. */
  private static final int RECONNECT_PINGS_PER_MEMBER = 4;

  private final int localId;
  private final MemberTable table;
  private final Placement placement;
  private final PlacementVersion placementVersion;
  private final FailureDetector detector;
  private final RandomGenerator random;
  private final List<Member> remainingPeers = new ArrayList<>();
  private Set<Integer> knownPeerIds = Set.of();
  private long knownPlacementVersion;
  private long tickCount;
  private boolean successorOverdue;

  public ProbeScheduler(
      int localId,
      MemberTable table,
      Placement placement,
      PlacementVersion placementVersion,
      FailureDetector detector,
      RandomGenerator random) {
    this.localId = localId;
    this.table = table;
    this.placement = placement;
    this.placementVersion = placementVersion;
    this.detector = detector;
    this.random = random;
  }

  public void handleTick() {
    tickCount++;
    Integer successorId = table.getAliveIds().findSuccessor(localId);
    boolean wasSuccessorOverdue = successorOverdue;
    successorOverdue = successorId != null && detector.isProbing(successorId);
    if (successorOverdue && !wasSuccessorOverdue) {
      // If the successor has failed, nobody probes the brokers that failed with it and follow it.
      probeSuccessors(ESCALATED_SUCCESSOR_COUNT);
    } else if (tickCount % 2 == 0) {
      probeSuccessors(1);
    }
    boolean idle = table.getEntry(localId).member().load().getWriteBytesPerSecond() == 0;
    if (idle ? tickCount % IDLE_PEER_INTERVAL_TICKS == 0 : tickCount % 2 == 1) {
      probeNextPeer();
    }
    if (tickCount % NEW_PEER_INTERVAL_TICKS == 0
        && placementVersion.getVersion() != knownPlacementVersion) {
      pingNewPeers();
    }
    if (tickCount % RECONNECT_INTERVAL_TICKS == 0) {
      pingUnreachableMember();
    }
  }

  /** Only a direct exchange carries a current load, which balancing needs from each peer. */
  private void pingNewPeers() {
    knownPlacementVersion = placementVersion.getVersion();
    var peerIds = new HashSet<Integer>();
    for (Member peer : placement.listPeers()) {
      peerIds.add(peer.getBrokerId());
      if (!knownPeerIds.contains(peer.getBrokerId())) {
        detector.sendPing(table.getEntry(peer.getBrokerId()));
      }
    }
    knownPeerIds = peerIds;
  }

  private void probeSuccessors(int count) {
    Integer successorId = table.getAliveIds().findSuccessor(localId);
    for (int i = 0; i < count && successorId != null; i++) {
      detector.startProbe(successorId);
      successorId = table.getAliveIds().findSuccessor(successorId);
    }
  }

  private void probeNextPeer() {
    if (remainingPeers.isEmpty()) {
      remainingPeers.addAll(placement.listPeers());
      Collections.shuffle(remainingPeers, random);
    }
    while (!remainingPeers.isEmpty()) {
      if (detector.startProbe(remainingPeers.removeLast().getBrokerId())) {
        return;
      }
    }
  }

  /** Heals a partition of any duration, in which each side has declared the other DEAD. */
  private void pingUnreachableMember() {
    BrokerIdSet unreachableIds = table.getUnreachableIds();
    if (random.nextInt(table.getAliveIds().getSize() + 1)
        < RECONNECT_PINGS_PER_MEMBER * unreachableIds.getSize()) {
      detector.sendPing(table.getEntry(unreachableIds.sampleIds(1, random).getFirst()));
    }
  }
}
