package io.seglog.membership.gossip.identity;

import io.seglog.membership.ReplacementGuard;
import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.membership.gossip.transport.Disseminator;
import io.seglog.membership.gossip.transport.GossipMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.IdentifyBrokerResponse;
import io.seglog.protocol.message.LostStorage;
import io.seglog.protocol.message.MemberRecord;
import io.seglog.runtime.Address;
import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.Backoff;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a record with the local broker id and another incarnation describes a predecessor
 * or a second process, by asking which process listens on its address. No other broker makes this
 * decision, so a duplicate broker id alone never gets a data directory declared lost.
 */
public final class IdentityConflictResolver {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityConflictResolver.class);
  private static final Backoff RETRY_BACKOFF = Backoff.ofMillis(100, 10_000);

  /** Uptimes that differ by less may be ordered differently by the two processes. */
  private static final long UPTIME_TOLERANCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LocalMember local;
  private final MemberTable table;
  private final Disseminator disseminator;
  private final RpcNode rpcNode;
  private final Runnable resolutionListener;
  private final Clock clock;
  private final long startNanos;
  private final Set<Long> unresolvedIncarnations = new HashSet<>();
  private final Set<Long> predecessorStorageIds = new HashSet<>();
  private final LongAdder replacedStorageCount;
  private final LongAdder duplicateCount;
  private ReplacementGuard guard = (_, _) -> {};
  private Runnable storageCopyListener = () -> {};
  private boolean localStorageKnown;

  public IdentityConflictResolver(
      LocalMember local,
      MemberTable table,
      Disseminator disseminator,
      RpcNode rpcNode,
      Runnable resolutionListener) {
    this.local = local;
    this.table = table;
    this.disseminator = disseminator;
    this.rpcNode = rpcNode;
    this.resolutionListener = resolutionListener;
    clock = rpcNode.getEnvironment().clock();
    startNanos = clock.getNanoTime();
    Metrics metrics = rpcNode.getEnvironment().metrics();
    replacedStorageCount =
        metrics.registerCounter(
            "gossip_replaced_storages", "Earlier data directories that this broker declared lost.");
    duplicateCount =
        metrics.registerCounter(
            "gossip_duplicate_brokers", "Times that another live process had this broker id.");
    rpcNode.registerMethod(
        GossipMethods.IDENTIFY_BROKER,
        call ->
            call.sendResponse(
                IdentifyBrokerResponse.newBuilder()
                    .setIdentity(local.getIdentity())
                    .setUptimeNanos(getUptimeNanos())
                    .build()));
  }

  public void setGuard(ReplacementGuard guard) {
    this.guard = guard;
  }

  public void setStorageCopyListener(Runnable listener) {
    storageCopyListener = listener;
  }

  public boolean hasUnresolvedConflict() {
    return !unresolvedIncarnations.isEmpty() || isAwaitingReplacement();
  }

  /** Returns whether this broker must hold nothing, because its previous directory may return. */
  public boolean isAwaitingReplacement() {
    return !local.isAdmitted() && !predecessorStorageIds.isEmpty();
  }

  /** Returns the storage id of the previous directory, if this broker awaits exactly one. */
  public OptionalLong findAwaitedStorageId() {
    return isAwaitingReplacement() && predecessorStorageIds.size() == 1
        ? OptionalLong.of(predecessorStorageIds.iterator().next())
        : OptionalLong.empty();
  }

  /** Returns how many other data directories with the local broker id await their exclusion. */
  public int getPendingPredecessorCount() {
    return predecessorStorageIds.size();
  }

  /** Returns whether another broker has a record of an earlier process on this data directory. */
  public boolean isLocalStorageKnown() {
    return localStorageKnown;
  }

  public void resolveConflict(MemberRecord other) {
    localStorageKnown |= hasLocalStorage(other);
    boolean superseded =
        local.hasJoined()
            && hasLocalStorage(other)
            && other.getVersion() < local.getEntry().version();
    if (table.isLost(other.getIdentity())
        || predecessorStorageIds.contains(other.getIdentity().getStorageId())) {
      local.supersedeVersion(other.getVersion());
    } else if (!superseded && unresolvedIncarnations.add(other.getIdentity().getIncarnation())) {
      if (hasLocalStorage(other)) {
        reportPossibleCopy();
      }
      identifyListener(other, 0);
    }
  }

  /**
   * Another process may have stored replicas, on a copy of the directory, since this one joined.
   */
  public void reportPossibleCopy() {
    if (local.hasJoined()) {
      storageCopyListener.run();
      local.setLoad(local.getEntry().member().load().toBuilder().setReplicasAudited(false).build());
    }
  }

  private void identifyListener(MemberRecord other, int retryCount) {
    Address address = getAddress(other);
    GossipMethods.identifyBroker(
        rpcNode,
        address,
        result -> {
          if (result.isFailure()
              && !hasLocalStorage(other)
              && !table.isLost(other.getIdentity())
              && address.equals(local.getEntry().getAddress())) {
            // A copied configuration has the same address, so equal addresses prove nothing.
            LOG.warn("cannot reach this broker's advertised address={}: {}", address, result);
            Environment environment = rpcNode.getEnvironment();
            environment
                .eventLoop()
                .schedule(
                    RETRY_BACKOFF.computeDelayNanos(retryCount, environment.random()),
                    () -> identifyListener(other, retryCount + 1));
            return;
          }
          unresolvedIncarnations.remove(other.getIdentity().getIncarnation());
          applyAnswer(other, result);
          resolutionListener.run();
        });
  }

  private void applyAnswer(MemberRecord other, Result<IdentifyBrokerResponse> result) {
    if (result.isFailure()
        || result.getValue().getIdentity().getBrokerId() != local.getBrokerId()) {
      handleAbsentProcess(other);
    } else if (!result.getValue().getIdentity().equals(local.getIdentity())) {
      handleDuplicateProcess(other, result.getValue());
    } else if (!hasLocalStorage(other)) {
      replacePredecessor(other.getIdentity());
    }
    local.supersedeVersion(other.getVersion());
    if (hasLocalStorage(other)) {
      local.restoreState(
          other.hasRestartState() ? other.getRestartState() : other.getState(), other.getVersion());
    }
  }

  /**
   * Another data directory at another address may belong to a healthy broker that is restarting.
   */
  private void handleAbsentProcess(MemberRecord other) {
    if (!local.wasAnnounced() && !hasLocalStorage(other) && !table.isLost(other.getIdentity())) {
      local.failProcess(
          ("broker.id=%d belongs to another data directory, last seen at address=%s. Use an unused"
                  + " broker.id or, if that directory is permanently lost, first run:"
                  + " seglog broker declare-lost %d")
              .formatted(local.getBrokerId(), getAddress(other), local.getBrokerId()));
    }
  }

  /** If both have joined, the older process continues, and the other stops on seeing its record. */
  private void handleDuplicateProcess(MemberRecord other, IdentifyBrokerResponse answer) {
    duplicateCount.increment();
    String message =
        "broker.id=%d is in use by the running broker at address=%s. Give each broker its own id."
            .formatted(local.getBrokerId(), getAddress(other));
    long uptimeDifferenceNanos = answer.getUptimeNanos() - getUptimeNanos();
    boolean otherHasPriority =
        Math.abs(uptimeDifferenceNanos) > UPTIME_TOLERANCE_NANOS
            ? uptimeDifferenceNanos > 0
            : answer.getIdentity().getIncarnation() > local.getIdentity().getIncarnation();
    if (!local.hasJoined() || otherHasPriority) {
      local.failProcess(message);
    } else {
      LOG.warn("{}", message);
    }
  }

  private void replacePredecessor(BrokerIdentity predecessor) {
    if (table.isLost(predecessor) || !predecessorStorageIds.add(predecessor.getStorageId())) {
      return;
    }
    if (isAwaitingReplacement()) {
      local.withdrawFromCluster();
    }
    guard.awaitSafeExclusion(
        predecessor,
        () -> {
          predecessorStorageIds.remove(predecessor.getStorageId());
          declarePredecessorLost(predecessor);
          resolutionListener.run();
        });
  }

  private void declarePredecessorLost(BrokerIdentity predecessor) {
    LostStorage lostStorage = MemberTable.createLostStorage(predecessor, /* removed= */ false);
    if (table.addLostStorage(lostStorage)) {
      LOG.warn(
          "broker.id={} has a new data directory; its previous storageId={} is permanently lost",
          predecessor.getBrokerId(),
          Long.toHexString(predecessor.getStorageId()));
      replacedStorageCount.increment();
      disseminator.spreadLostStorage(lostStorage);
    }
  }

  private boolean hasLocalStorage(MemberRecord record) {
    return record.getIdentity().getStorageId() == local.getIdentity().getStorageId();
  }

  private long getUptimeNanos() {
    return clock.getNanoTime() - startNanos;
  }

  private static Address getAddress(MemberRecord record) {
    return Endpoint.ofControlLoop(record.getInfo()).address();
  }
}
