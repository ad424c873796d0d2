package io.seglog.membership.gossip.detection;

import io.seglog.membership.gossip.identity.LocalMember;
import io.seglog.membership.gossip.table.BrokerIdSet;
import io.seglog.membership.gossip.table.MemberEntry;
import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.membership.gossip.transport.Disseminator;
import io.seglog.membership.gossip.transport.GossipMethods;
import io.seglog.membership.gossip.transport.GossipSender;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GossipDatagram;
import io.seglog.protocol.message.GossipDatagram.Kind;
import io.seglog.protocol.message.GossipState;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.LostStorage;
import io.seglog.protocol.message.MemberSuspicion;
import io.seglog.runtime.Address;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.rpc.RpcNode;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * SWIM's direct and relayed probes, which turn an ALIVE member into a SUSPECT one. A suspicion is
 * gossiped only with independent evidence: a reachable relay that got no answer either, or a
 * refused connection.
 */
public final class FailureDetector {
  private static final int RELAY_COUNT = 3;
  private static final int DIRECT_TIMEOUT_TICKS = 1;
  private static final int PROBE_TIMEOUT_TICKS = 3;
  private static final int MAX_VERIFICATIONS_PER_TICK = 8;

  private static final class Probe {
    final MemberEntry target;
    final int timeoutMultiplier;
    int ageTicks;
    boolean relayRequested;
    boolean relayConfirmed;

    Probe(MemberEntry target, int timeoutMultiplier) {
      this.timeoutMultiplier = timeoutMultiplier;
      this.target = target;
    }
  }

  private final LocalMember local;
  private final MemberTable table;
  private final Disseminator disseminator;
  private final GossipSender sender;
  private final LocalHealth health;
  private final RpcNode rpcNode;
  private final RandomGenerator random;
  private final Map<Integer, Probe> probesById = new LinkedHashMap<>();
  private final Set<Integer> connectingIds = new HashSet<>();
  private final BrokerIdSet disputedIds = new BrokerIdSet();
  private final LongAdder probeTimeoutCount;
  private final LongAdder refusalCount;
  private final LongAdder refutationCount;
  private Runnable refutationListener = () -> {};

  public FailureDetector(
      LocalMember local,
      MemberTable table,
      Disseminator disseminator,
      GossipSender sender,
      LocalHealth health,
      RpcNode rpcNode) {
    this.local = local;
    this.table = table;
    this.disseminator = disseminator;
    this.sender = sender;
    this.health = health;
    this.rpcNode = rpcNode;
    random = rpcNode.getEnvironment().random();
    Metrics metrics = rpcNode.getEnvironment().metrics();
    probeTimeoutCount =
        metrics.registerCounter(
            "gossip_probe_timeouts", "Probes with no direct or relayed answer.");
    refusalCount =
        metrics.registerCounter(
            "gossip_refused_probes", "Probes whose TCP connection was refused.");
    refutationCount =
        metrics.registerCounter("gossip_refutations", "Suspicions of this broker that it refuted.");
  }

  /** Returns false, and does nothing, if the member is not ALIVE or is already being probed. */
  boolean startProbe(int brokerId) {
    MemberEntry target = findAliveRemoteEntry(brokerId);
    if (target == null
        || probesById.putIfAbsent(brokerId, new Probe(target, health.getMultiplier())) != null) {
      return false;
    }
    sendPing(target);
    return true;
  }

  boolean isProbing(int brokerId) {
    return probesById.containsKey(brokerId);
  }

  /** Probes a member, and suspects it at once if it also refuses a TCP connection. */
  public void probeWithConnection(int brokerId) {
    startProbe(brokerId);
    MemberEntry target = findAliveRemoteEntry(brokerId);
    if (target == null || !connectingIds.add(brokerId)) {
      return;
    }
    GossipMethods.identifyBroker(
        rpcNode,
        target.getAddress(),
        result -> {
          connectingIds.remove(brokerId);
          if (result.hasErrorCode(ErrorCode.CONNECTION_REFUSED)) {
            refusalCount.increment();
            mergeSuspicion(createSuspicion(target));
          }
        });
  }

  /** Checks a member on whose liveness another broker's table disagrees with the local one. */
  public void verifyLiveness(MemberEntry entry) {
    if (entry.isAlive() && !local.hasJoined()) {
      // The local entry is only a hint from before the restart.
      table.setLiveness(entry, Liveness.SUSPECT);
    }
    disputedIds.setPresent(entry.getBrokerId(), true);
  }

  /** A member that is not ALIVE also gets its own record, so that it can refute it. */
  public void sendPing(MemberEntry target) {
    if (target.isAlive()) {
      sender.sendDatagram(target.getAddress(), GossipDatagram.newBuilder().setKind(Kind.PING));
    } else {
      sendPingWithRecord(target);
    }
  }

  public void sendPingWithRecord(MemberEntry target) {
    sender.sendDatagram(
        target.getAddress(),
        GossipDatagram.newBuilder()
            .setKind(Kind.PING)
            .setState(GossipState.newBuilder().addMembers(target.toRecord())));
  }

  public void mergeSuspicion(MemberSuspicion suspicion) {
    if (suspicion.getBrokerId() == local.getBrokerId()) {
      // A higher version is a predecessor's, which IdentityConflictResolver must examine first.
      if (suspicion.getVersion() == local.getEntry().version()) {
        refuteSuspicion(suspicion.getVersion());
      }
    } else if (markSuspect(suspicion)) {
      disseminator.spreadSuspicion(createSuspicion(table.getEntry(suspicion.getBrokerId())));
    }
  }

  public void setRefutationListener(Runnable listener) {
    refutationListener = listener;
  }

  public void refuteSuspicion(long version) {
    if (local.supersedeVersion(version)) {
      refutationCount.increment();
      health.recordDelay();
      refutationListener.run();
    }
  }

  /** Handles the probe part of a datagram whose state has been merged. Relaying is stateless. */
  public void handleDatagram(Address source, GossipDatagram datagram) {
    BrokerIdentity senderIdentity = datagram.getSender().getIdentity();
    int senderId = senderIdentity.getBrokerId();
    int subjectId = datagram.getSubjectId();
    MemberEntry senderEntry = table.findEntry(senderId);
    if (senderEntry != null && senderEntry.hasIdentity(senderIdentity)) {
      completeProbe(senderId);
    }
    switch (datagram.getKind()) {
      case PING -> answerPing(source, datagram, senderEntry);
      case ACK -> {
        if (datagram.hasSubjectId()) {
          sendToMember(subjectId, createDatagram(Kind.RELAYED_ACK, senderId));
        }
      }
      case RELAY_REQUEST -> {
        if (sendToMember(subjectId, createDatagram(Kind.PING, senderId))) {
          sender.sendDatagram(source, createDatagram(Kind.RELAY_CONFIRMATION, subjectId));
        }
      }
      case RELAY_CONFIRMATION -> {
        Probe probe = probesById.get(subjectId);
        if (probe != null) {
          probe.relayConfirmed = true;
        }
      }
      case RELAYED_ACK -> completeProbe(subjectId);
      case RUMORS, UNRECOGNIZED -> {}
    }
  }

  /** Suspects a member without a probe, because another process answers at its address. */
  public void suspectMember(MemberEntry entry) {
    mergeSuspicion(createSuspicion(entry));
  }

  public void handleTick() {
    List.copyOf(probesById.values()).forEach(this::advanceProbe);
    // A late probe costs up to 30 datagrams through its relays, so late probes delay new ones.
    int verificationCount = Math.max(0, MAX_VERIFICATIONS_PER_TICK - probesById.size());
    for (int brokerId :
        disputedIds.sampleIds(Math.ceilDiv(verificationCount, health.getMultiplier()), random)) {
      disputedIds.setPresent(brokerId, false);
      MemberEntry entry = table.findEntry(brokerId);
      if (entry != null && !startProbe(brokerId)) {
        sendPing(entry);
      }
    }
  }

  /** The answer tells the sender if it is lost, suspected or superseded in the local table. */
  private void answerPing(Address source, GossipDatagram ping, @Nullable MemberEntry senderEntry) {
    GossipDatagram.Builder ack = GossipDatagram.newBuilder().setKind(Kind.ACK);
    if (ping.hasSubjectId()) {
      ack.setSubjectId(ping.getSubjectId());
    }
    BrokerIdentity identity = ping.getSender().getIdentity();
    LostStorage lostStorage = table.findLostStorage(identity);
    if (lostStorage != null) {
      ack.setState(GossipState.newBuilder().addLostStorages(lostStorage));
    } else if (senderEntry != null
        && !(senderEntry.isAlive() && senderEntry.hasIdentity(identity))) {
      ack.setState(GossipState.newBuilder().addMembers(senderEntry.toRecord()));
    }
    sender.sendDatagram(source, ack);
  }

  private void advanceProbe(Probe probe) {
    probe.ageTicks++;
    if (probe.ageTicks >= PROBE_TIMEOUT_TICKS * probe.timeoutMultiplier) {
      failProbe(probe);
    } else if (probe.ageTicks % (DIRECT_TIMEOUT_TICKS * probe.timeoutMultiplier) == 0) {
      sendPing(probe.target);
      int targetId = probe.target.getBrokerId();
      for (int relayId : table.getAliveIds().sampleIds(RELAY_COUNT, random)) {
        if (relayId != targetId) {
          probe.relayRequested = true;
          sendToMember(relayId, createDatagram(Kind.RELAY_REQUEST, targetId));
        }
      }
    }
  }

  private void completeProbe(int brokerId) {
    Probe probe = probesById.remove(brokerId);
    if (probe != null && probe.ageTicks < DIRECT_TIMEOUT_TICKS) {
      health.recordResponseWithinTimeout();
    } else if (probe != null && probe.ageTicks >= PROBE_TIMEOUT_TICKS) {
      health.recordLateAnswer(brokerId);
    }
  }

  private void failProbe(Probe probe) {
    probesById.remove(probe.target.getBrokerId());
    probeTimeoutCount.increment();
    MemberSuspicion suspicion = createSuspicion(probe.target);
    if (probe.relayConfirmed) {
      mergeSuspicion(suspicion);
      return;
    }
    if (markSuspect(suspicion)) {
      // The member hears of this suspicion from nobody else.
      disputedIds.setPresent(suspicion.getBrokerId(), true);
    }
    if (probe.relayRequested) {
      health.recordDelay();
    }
  }

  private boolean markSuspect(MemberSuspicion suspicion) {
    MemberEntry entry = findAliveRemoteEntry(suspicion.getBrokerId());
    if (entry == null || entry.version() > suspicion.getVersion()) {
      return false;
    }
    table.setLiveness(entry, Liveness.SUSPECT);
    probesById.remove(entry.getBrokerId());
    return true;
  }

  private @Nullable MemberEntry findAliveRemoteEntry(int brokerId) {
    MemberEntry entry = table.findEntry(brokerId);
    return entry != null && entry.isAlive() && brokerId != local.getBrokerId() ? entry : null;
  }

  /** Returns false if the member is unknown. */
  private boolean sendToMember(int brokerId, GossipDatagram.Builder datagram) {
    MemberEntry entry = table.findEntry(brokerId);
    if (entry != null) {
      sender.sendDatagram(entry.getAddress(), datagram);
    }
    return entry != null;
  }

  private static GossipDatagram.Builder createDatagram(Kind kind, int subjectId) {
    return GossipDatagram.newBuilder().setKind(kind).setSubjectId(subjectId);
  }

  private static MemberSuspicion createSuspicion(MemberEntry entry) {
    return MemberSuspicion.newBuilder()
        .setBrokerId(entry.getBrokerId())
        .setVersion(entry.version())
        .build();
  }
}
