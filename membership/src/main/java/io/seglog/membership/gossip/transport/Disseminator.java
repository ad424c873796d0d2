package io.seglog.membership.gossip.transport;

import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.membership.gossip.table.SettingTable;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.GossipDatagram;
import io.seglog.protocol.message.GossipState;
import io.seglog.protocol.message.LostStorage;
import io.seglog.protocol.message.MemberRecord;
import io.seglog.protocol.message.MemberSuspicion;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.CoalescedTask;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Sends pending rumors to random members: one round per tick, and a bounded number of immediate
 * rounds for urgent rumors. The datagram rate is therefore independent of the cluster size.
 */
public final class Disseminator {
  private static final int FANOUT = 3;
  private static final int URGENT_FANOUT = 5;
  private static final int MAX_URGENT_ROUNDS_PER_TICK = 3;

  /** One urgent round per member misses about 1% of members, who should not wait for a tick. */
  private static final long URGENT_REPEAT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** With ln(N) + c transmissions per member, a rumor misses some member with probability e^-c. */
  private static final int EXTRA_TRANSMISSION_COUNT = 4;

  private final int localId;
  private final MemberTable table;
  private final GossipSender sender;
  private final RandomGenerator random;
  private final EventLoop eventLoop;
  private final CoalescedTask urgentRound;
  private final RumorQueue<MemberTable.StorageKey, LostStorage> lostStorages =
      new RumorQueue<>(256);
  private final RumorQueue<Integer, ShardInfo> shards = new RumorQueue<>(512);
  private final RumorQueue<Integer, MemberSuspicion> suspicions = new RumorQueue<>(2048);
  private final RumorQueue<Integer, MemberRecord> members = new RumorQueue<>(128);
  private final RumorQueue<String, ClusterSetting> settings = new RumorQueue<>(64);
  private int urgentRoundCount;

  public Disseminator(
      int localId, MemberTable table, GossipSender sender, Environment environment) {
    this.localId = localId;
    this.table = table;
    this.sender = sender;
    random = environment.random();
    eventLoop = environment.eventLoop();
    urgentRound = new CoalescedTask(eventLoop, this::sendUrgentRound);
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
    sendRound(FANOUT);
  }

  private void sendUrgentRound() {
    if (urgentRoundCount < MAX_URGENT_ROUNDS_PER_TICK) {
      urgentRoundCount++;
      sendRound(URGENT_FANOUT);
      if (urgentRoundCount == 1) {
        eventLoop.schedule(URGENT_REPEAT_DELAY_NANOS, urgentRound::requestRun);
      }
    }
  }

  private void sendRound(int fanout) {
    if (table.getAliveIds().getSize() == 0
        || (lostStorages.isEmpty()
            && shards.isEmpty()
            && suspicions.isEmpty()
            && members.isEmpty()
            && settings.isEmpty())) {
      return;
    }
    var datagram = GossipDatagram.newBuilder().setState(takeRumors());
    for (int brokerId : table.getAliveIds().sampleIds(fanout, random)) {
      sender.sendDatagram(table.getEntry(brokerId).getAddress(), datagram);
    }
  }

  private GossipState takeRumors() {
    int maxRoundCount =
        (int) Math.ceil((Math.log(table.getSize()) + EXTRA_TRANSMISSION_COUNT) / FANOUT);
    int budgetBytes =
        GossipCodec.MAX_DATAGRAM_BYTES
            - GossipCodec.MAX_OVERHEAD_BYTES
            - table.getEntry(localId).toRecord().getSerializedSize();
    GossipState.Builder state = GossipState.newBuilder();
    budgetBytes = lostStorages.takeRumors(budgetBytes, maxRoundCount, state::addLostStorages);
    budgetBytes = shards.takeRumors(budgetBytes, maxRoundCount, state::addShards);
    budgetBytes = suspicions.takeRumors(budgetBytes, maxRoundCount, state::addSuspicions);
    budgetBytes = members.takeRumors(budgetBytes, maxRoundCount, state::addMembers);
    settings.takeRumors(budgetBytes, maxRoundCount, state::addSettings);
    return state.build();
  }
}
