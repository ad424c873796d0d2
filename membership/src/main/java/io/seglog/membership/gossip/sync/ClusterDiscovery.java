package io.seglog.membership.gossip.sync;

import io.seglog.membership.gossip.identity.LocalMember;
import io.seglog.membership.gossip.table.BrokerIdSet;
import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.membership.gossip.transport.GossipSender;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GossipDatagram;
import io.seglog.runtime.Address;
import io.seglog.runtime.rpc.PeerProtocol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the cluster through seeds and persisted members, and obtains the first copy of its state.
 */
public final class ClusterDiscovery {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterDiscovery.class);

  /** An unanswered attempt delays the next one by this much per pending attempt. */
  private static final int ATTEMPT_DELAY_TICKS = 3;

  private static final int REFRESH_INTERVAL_TICKS = 8;
  private static final int FAILURES_PER_WARNING = 100;
  private static final int MIN_SEED_PING_LIMIT_TICKS = 64;

  private final LocalMember local;
  private final MemberTable table;
  private final StateSynchronizer synchronizer;
  private final GossipSender sender;
  private final RandomGenerator random;
  private final Runnable completionListener;
  private final List<Address> remoteSeeds;
  private final Set<Address> seedsWithoutClusterMismatch;
  private final Set<Address> earlierReleaseAddresses = new HashSet<>();
  private @Nullable Address responderAddress;
  private boolean complete;
  private int attemptCount;
  private int pendingAttemptCount;
  private int failureCount;
  private int elapsedTicks;
  private int seedPingIntervalTicks = 1;

  public ClusterDiscovery(
      List<Address> seeds,
      LocalMember local,
      MemberTable table,
      StateSynchronizer synchronizer,
      GossipSender sender,
      RandomGenerator random,
      Runnable completionListener) {
    this.local = local;
    this.table = table;
    this.synchronizer = synchronizer;
    this.sender = sender;
    this.random = random;
    this.completionListener = completionListener;
    seedsWithoutClusterMismatch = new LinkedHashSet<>(seeds);
    remoteSeeds = new ArrayList<>(seedsWithoutClusterMismatch);
    remoteSeeds.remove(local.getEntry().getAddress());
    Collections.shuffle(remoteSeeds, random);
  }

  /** Returns whether another broker's state has been merged, or no other broker is known. */
  public boolean isComplete() {
    return complete;
  }

  /** Returns the broker that supplied the state and one more seed. Empty for the first broker. */
  public List<Address> selectContacts() {
    if (responderAddress == null) {
      return List.of();
    }
    return remoteSeeds.isEmpty()
        ? List.of(responderAddress)
        : List.of(responderAddress, selectNextSeed());
  }

  public List<Address> listRemoteSeeds() {
    return List.copyOf(remoteSeeds);
  }

  /** A broker that is {@code awaitingReplacement} gets no gossip, so it keeps pulling the state. */
  public void handleTick(boolean awaitingReplacement) {
    elapsedTicks++;
    if (!complete && elapsedTicks >= ATTEMPT_DELAY_TICKS * pendingAttemptCount) {
      startAttempt();
    } else if (awaitingReplacement && elapsedTicks >= REFRESH_INTERVAL_TICKS) {
      startAttempt();
    } else if (local.hasJoined() && elapsedTicks >= seedPingIntervalTicks) {
      pingSeed();
    }
  }

  /** Alternates between seeds and known members, because either may all be down. */
  public void startAttempt() {
    elapsedTicks = 0;
    List<Address> candidates = new ArrayList<>();
    for (BrokerIdSet ids : List.of(table.getAliveIds(), table.getUnreachableIds())) {
      ids.sampleIds(1, random).forEach(id -> candidates.add(table.getEntry(id).getAddress()));
    }
    int choiceCount = candidates.size() + (remoteSeeds.isEmpty() ? 0 : 1);
    if (choiceCount == 0) {
      completeDiscovery();
      return;
    }
    int index = attemptCount++ % choiceCount;
    Address address = index < candidates.size() ? candidates.get(index) : selectNextSeed();
    pendingAttemptCount++;
    synchronizer.pullState(address, result -> handleResult(address, result));
  }

  private void handleResult(Address address, Result<BrokerIdentity> result) {
    pendingAttemptCount--;
    if (complete) {
      return;
    }
    if (result.isFailure()) {
      handleFailure(address, result.getFailure());
    } else if (result.getValue().equals(local.getIdentity())) {
      remoteSeeds.remove(address);
    } else {
      responderAddress = address;
      completeDiscovery();
    }
  }

  private void handleFailure(Address address, Failure failure) {
    if (failure.getCode() == ErrorCode.WRONG_CLUSTER
        && seedsWithoutClusterMismatch.remove(address)) {
      LOG.warn("seed={} belongs to another cluster: {}", address, failure.getMessage());
      if (seedsWithoutClusterMismatch.isEmpty()) {
        local.failProcess("every seed belongs to another cluster: " + failure.getMessage());
      }
    } else if (PeerProtocol.isEarlierRelease(failure)) {
      handleEarlierRelease(address, failure.getMessage());
    } else if (++failureCount % FAILURES_PER_WARNING == 0) {
      LOG.warn(
          "no seed or known member has answered; address={} failed with {}",
          address,
          Failures.formatFailure(failure));
    }
  }

  /** A member keeps waiting, because its other peers may only be down. */
  private void handleEarlierRelease(Address address, String message) {
    if (earlierReleaseAddresses.add(address)) {
      LOG.warn("cannot join: {}", message);
    }
    if (table.getSize() == 1 && earlierReleaseAddresses.containsAll(remoteSeeds)) {
      local.failProcess(message);
    }
  }

  private void completeDiscovery() {
    complete = true;
    completionListener.run();
  }

  /** Merges groups of brokers that formed around different seeds and know nothing of each other. */
  private void pingSeed() {
    elapsedTicks = 0;
    seedPingIntervalTicks =
        Math.min(2 * seedPingIntervalTicks, Math.max(MIN_SEED_PING_LIMIT_TICKS, table.getSize()));
    if (!remoteSeeds.isEmpty()) {
      sender.sendDatagram(
          selectNextSeed(), GossipDatagram.newBuilder().setKind(GossipDatagram.Kind.PING));
    }
  }

  private Address selectNextSeed() {
    Collections.rotate(remoteSeeds, 1);
    return remoteSeeds.getFirst();
  }
}
