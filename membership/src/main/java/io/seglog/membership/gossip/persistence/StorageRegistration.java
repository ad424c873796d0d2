package io.seglog.membership.gossip.persistence;

import io.seglog.membership.gossip.identity.LocalMember;
import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.protocol.message.GossipState;
import io.seglog.protocol.message.Liveness;
import io.seglog.runtime.Address;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a DEAD record of a new data directory on other brokers, before any shard or segment can
 * name it. Otherwise a power loss could leave a storage id that no table has, and that neither a
 * successor nor {@code declare-lost} would exclude.
 */
public final class StorageRegistration {
  private static final Logger LOG = LoggerFactory.getLogger(StorageRegistration.class);
  private static final int FAILURES_PER_WARNING = 100;

  private final LocalMember local;
  private final MemberTable table;
  private final HintStore hints;
  private final StateReplicator replicator;
  private final Runnable completionListener;
  private boolean running;
  private boolean complete;
  private int failureCount;

  public StorageRegistration(
      LocalMember local,
      MemberTable table,
      HintStore hints,
      StateReplicator replicator,
      Runnable completionListener) {
    this.local = local;
    this.table = table;
    this.hints = hints;
    this.replicator = replicator;
    this.completionListener = completionListener;
  }

  public boolean isRunning() {
    return running;
  }

  public boolean isComplete() {
    return complete;
  }

  public void startAttempt(List<Address> contacts, List<Address> seeds) {
    running = true;
    GossipState.Builder state =
        GossipState.newBuilder()
            .addMembers(
                local
                    .getEntry()
                    .toRecordBuilder()
                    .setLiveness(Liveness.DEAD)
                    .setProvisional(local.isProvisional()));
    table.getLostStorages().stream()
        .filter(lost -> lost.getBrokerId() == local.getBrokerId())
        .forEach(state::addLostStorages);
    // The first broker of a cluster had nobody to register with, so this one stores its record.
    hints.saveImmediately();
    if (failureCount % 2 == 0) {
      replicator.replicateState(state.build(), contacts, this::finishAttempt);
    } else {
      // The table is not updated before the join, so all of its members may have left.
      replicator.sendState(state.build(), seeds, this::finishAttempt);
    }
  }

  private void finishAttempt(int copyCount) {
    running = false;
    complete = copyCount > 0;
    if (complete) {
      completionListener.run();
    } else if (failureCount++ % FAILURES_PER_WARNING == 0) {
      LOG.warn("waiting to join, because no other broker has stored this broker's record");
    }
  }
}
