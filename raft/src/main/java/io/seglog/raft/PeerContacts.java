package io.seglog.raft;

import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RecoveryState;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What each other member reported in its last message, and how long ago. */
final class PeerContacts {
  /** The header of a message that arrived at {@code tick}. */
  record Contact(long tick, RecoveryState recoveryState, boolean lowPriority) {}

  private final Map<MemberId, Contact> contactsByMember = new LinkedHashMap<>();
  private long tick;

  void onTick(Configuration configuration) {
    tick++;
    if (contactsByMember.size() > configuration.getVotersCount()) {
      contactsByMember.keySet().retainAll(Configurations.listMembers(configuration));
    }
  }

  void recordMessage(MemberId sender, RaftMessage message) {
    contactsByMember.put(
        sender, new Contact(tick, message.getRecoveryState(), message.getLowPriority()));
  }

  void removeBroker(int brokerId) {
    contactsByMember.keySet().removeIf(member -> member.getBrokerId() == brokerId);
  }

  @Nullable Contact findContact(MemberId member) {
    return contactsByMember.get(member);
  }

  /** Returns the state in the last message of {@code member}, or null if it is unreachable. */
  @Nullable RecoveryState findRecentState(MemberId member) {
    Contact contact = contactsByMember.get(member);
    return contact != null && tick - contact.tick() < RaftTimeouts.UNREACHABLE_TICKS
        ? contact.recoveryState()
        : null;
  }

  /** Returns whether {@code member} answers heartbeats promptly and has normal priority. */
  boolean isHealthy(MemberId member) {
    Contact contact = contactsByMember.get(member);
    return contact != null
        && !contact.lowPriority()
        && tick - contact.tick() <= 2L * RaftTimeouts.HEARTBEAT_TICKS;
  }
}
