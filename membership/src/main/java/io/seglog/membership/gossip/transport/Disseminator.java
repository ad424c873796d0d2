package io.seglog.membership.gossip.transport;

import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.membership.gossip.table.SettingTable;
import io.seglog.membership.gossip.transport.RumorQueue.Stage;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.GossipDatagram;
import io.seglog.protocol.message.GossipDatagram.Kind;
import io.seglog.protocol.message.GossipState;
import io.seglog.protocol.message.LostStorage;
import io.seglog.protocol.message.MemberRecord;
import io.seglog.protocol.message.MemberSuspicion;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Environment;
import io.seglog.runtime.loop.CoalescedTask;
import java.util.Collection;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends each new rumor once along the {@link RumorGraph}: in one round per tick, and in a bounded
 * number of immediate rounds if it is urgent. The datagram rate is therefore independent of the
 * cluster size. The next probes repeat the rumor, which covers lost datagrams and failed senders.
 */
public final class Disseminator {
  private static final int MAX_URGENT_ROUNDS_PER_TICK = 3;

  /** With this part of the members unreachable, some member may have no live sender. */
  private static final int MIN_UNREACHABLE_SHARE_DIVISOR = 20;

  private static final int RANDOM_FANOUT = 3;

  private final int localId;
  private final MemberTable table;
  private final GossipSender sender;
  private final RandomGenerator random;
  private final CoalescedTask urgentRound;
  private final RumorQueue<MemberTable.StorageKey, LostStorage> lostStorages =
      new RumorQueue<>(256);
  private final RumorQueue<Integer, ShardInfo> shards = new RumorQueue<>(512);
  private final RumorQueue<Integer, MemberSuspicion> suspicions = new RumorQueue<>(2048);
  private final RumorQueue<Integer, MemberRecord> members = new RumorQueue<>(128);
  private final RumorQueue<String, ClusterSetting> settings = new RumorQueue<>(64);
  private int urgentRoundCount;

  /** The rumors that the probes of this tick carry. */
  private @Nullable GossipState repeatedState;

  public Disseminator(
      int localId, MemberTable table, GossipSender sender, Environment environment) {
    this.localId = localId;
    this.table = table;
    this.sender = sender;
    random = environment.random();
    urgentRound = new CoalescedTask(environment.eventLoop(), this::sendUrgentRound);
  }

  public void spreadLostStorage(LostStorage lostStorage) {
    lostStorages.addRumor(new MemberTable.StorageKey(lostStorage), lostStorage);
    urgentRound.requestRun();
  }

  public void spreadShard(ShardInfo shard, boolean urgent) {
    shards.addRumor(shard.getShardId(), shard);
    if (urgent) {
      urgentRound.requestRun();
    }
  }

  public void spreadSuspicion(MemberSuspicion suspicion) {
    suspicions.addRumor(suspicion.getBrokerId(), suspicion);
    urgentRound.requestRun();
  }

  public void spreadMember(MemberRecord record, boolean urgent) {
    members.addRumor(record.getIdentity().getBrokerId(), record);
    if (urgent) {
      urgentRound.requestRun();
    }
  }

  public void spreadSetting(ClusterSetting setting) {
    settings.addRumor(SettingTable.getKey(setting), setting);
  }

  public void handleTick() {
    urgentRoundCount = 0;
    sendRound();
    repeatedState = hasRumors(Stage.REPEATED) ? takeRumors(Stage.REPEATED) : null;
    if (repeatedState != null
        && table.getUnreachableIds().getSize() > table.getSize() / MIN_UNREACHABLE_SHARE_DIVISOR) {
      sendState(repeatedState, table.getAliveIds().sampleIds(RANDOM_FANOUT, random));
    }
  }

  /** Adds the rumors that are due for repetition to a PING or ACK that has no state. */
  public void addRepeatedRumors(GossipDatagram.Builder datagram) {
    if (repeatedState != null
        && (datagram.getKind() == Kind.PING || datagram.getKind() == Kind.ACK)
        && !datagram.hasState()
        && repeatedState.getSerializedSize() <= computeBudgetBytes()) {
      datagram.setState(repeatedState);
    }
  }

  private void sendUrgentRound() {
    if (urgentRoundCount < MAX_URGENT_ROUNDS_PER_TICK) {
      urgentRoundCount++;
      sendRound();
      if (hasRumors(Stage.NEW)) {
        urgentRound.requestRun();
      }
    }
  }

  private void sendRound() {
    if (table.getAliveIds().getSize() == 0 || !hasRumors(Stage.NEW)) {
      return;
    }
    sendState(takeRumors(Stage.NEW), RumorGraph.selectReceiverIds(localId, table, random));
  }

  private void sendState(GossipState state, Collection<Integer> receiverIds) {
    var datagram = GossipDatagram.newBuilder().setState(state);
    for (int brokerId : receiverIds) {
      sender.sendDatagram(table.getEntry(brokerId).getAddress(), datagram);
    }
  }

  private boolean hasRumors(Stage stage) {
    return lostStorages.hasRumors(stage)
        || shards.hasRumors(stage)
        || suspicions.hasRumors(stage)
        || members.hasRumors(stage)
        || settings.hasRumors(stage);
  }

  private int computeBudgetBytes() {
    return GossipCodec.MAX_DATAGRAM_BYTES
        - GossipCodec.MAX_OVERHEAD_BYTES
        - table.getEntry(localId).toRecord().getSerializedSize();
  }

  private GossipState takeRumors(Stage stage) {
    int budgetBytes = computeBudgetBytes();
    GossipState.Builder state = GossipState.newBuilder();
    budgetBytes = lostStorages.takeRumors(stage, budgetBytes, state::addLostStorages);
    budgetBytes = shards.takeRumors(stage, budgetBytes, state::addShards);
    budgetBytes = suspicions.takeRumors(stage, budgetBytes, state::addSuspicions);
    budgetBytes = members.takeRumors(stage, budgetBytes, state::addMembers);
    settings.takeRumors(stage, budgetBytes, state::addSettings);
    return state.build();
  }
}
