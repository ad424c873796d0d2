package io.seglog.groups.coordinator;

import io.seglog.membership.Member;
import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.GroupCopy;
import io.seglog.protocol.message.GroupSnapshot;
import io.seglog.protocol.message.TopicSnapshot;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy of one stable classic group on the broker that would coordinate it after a crash.
 * Nothing waits for the copy: the offset sessions tell the shards when it becomes outdated.
 *
 * <p>Static members get no copy, because a stale one would fence a replaced instance for good.
 * Neither do other protocols, whose commits need state that changes with each request. The copy of
 * any other group with Kafka members has only the ids of the topics that they read.
 */
final class CopySender {
  private final CoordinatorContext context;
  private final RpcNode rpc;
  private final CopyStore copies;
  private final HostedGroup group;
  private final CoalescedTask updateTask;

  /** The sessions under which a copy of the current members has been sent. */
  private final Set<OffsetSession> copiedSessions = new LinkedHashSet<>();

  private List<TopicSnapshot> copiedReadTopics = List.of();
  private @Nullable Member receiver;
  private long resendAtNanos;
  private boolean isCopyCurrent;
  private boolean hasCopiedMembers;

  CopySender(CoordinatorContext context, RpcNode rpc, CopyStore copies, HostedGroup group) {
    this.context = context;
    this.rpc = rpc;
    this.copies = copies;
    this.group = group;
    updateTask = new CoalescedTask(context.getEventLoop(), this::updateCopy);
  }

  /** Call this after each change of the group, before it admits another commit. */
  void revokeCopy() {
    copiedSessions.forEach(OffsetSession::advanceMembershipVersion);
    copiedSessions.clear();
    isCopyCurrent = false;
    requestUpdate();
  }

  void removeOwnCopy() {
    copies.removeOwnCopy(group.getName());
  }

  void requestUpdate() {
    updateTask.requestRun();
  }

  /** Sends the copy if it has changed, needs another receiver, was refused, or would expire. */
  void updateCopy() {
    if (group.isDiscarded()) {
      if (!isCopyCurrent) {
        changeReceiver(null);
      }
      return;
    }
    if (!group.isActive()) {
      group.removeDepartedMembers();
    }
    boolean copiesMembers =
        group.getStateMachine().isStableWithDynamicMembers()
            && group.getTopics().selectWithheldTopics(group.listSubscribedTopics()).isEmpty();
    List<TopicSnapshot> readTopics = group.getTopics().captureReadTopics();
    boolean needsCopy = copiesMembers || !readTopics.isEmpty();
    Member successor = needsCopy ? findSuccessor() : null;
    boolean hasChanged =
        changeReceiver(successor)
            || copiesMembers != hasCopiedMembers
            || (copiesMembers && !isCopyCurrent)
            || !readTopics.equals(copiedReadTopics);
    if (!hasChanged && context.getNanoTime() - resendAtNanos < 0) {
      return;
    }
    hasCopiedMembers = copiesMembers;
    copiedReadTopics = readTopics;
    resendAtNanos = context.getNanoTime() + CopyStore.EXPIRY_NANOS / 2;
    if (copiesMembers) {
      sendSnapshot(successor, group.listSubscribedTopics());
    } else if (needsCopy) {
      publishCopy(successor, GroupSnapshot.newBuilder().addAllTopics(readTopics).build());
    } else {
      removeOwnCopy();
    }
  }

  /** There is no {@code successor} while all other brokers are stopping. */
  private void publishCopy(@Nullable Member successor, GroupSnapshot snapshot) {
    copies.setOwnCopy(group.getName(), snapshot);
    if (successor != null) {
      sendCopy(successor, GroupCopy.newBuilder().setSnapshot(snapshot));
    }
  }

  private @Nullable Member findSuccessor() {
    return context.locator().rankMembers(group.getName()).stream()
        .filter(
            member -> member.state() == BrokerState.ACTIVE && !context.locator().isLocal(member))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code next} is another process, and then discards the previous copy. */
  private boolean changeReceiver(@Nullable Member next) {
    Member previous = receiver;
    receiver = next;
    if (previous == null) {
      return next != null;
    }
    boolean hasChanged = next == null || !next.identity().equals(previous.identity());
    if (hasChanged && (next == null || next.getBrokerId() != previous.getBrokerId())) {
      sendCopy(previous, GroupCopy.newBuilder());
    }
    return hasChanged;
  }

  private void sendSnapshot(@Nullable Member successor, Set<String> topics) {
    GroupSnapshot.Builder snapshot = group.captureMembers().orElse(null);
    if (snapshot == null) {
      return;
    }
    for (String name : topics) {
      TrackedTopic topic = group.getTopics().trackTopic(name);
      OffsetSession session = topic.findSession().orElseThrow();
      copiedSessions.add(session);
      snapshot.addTopics(
          topic
              .captureReadState()
              .setRangeCount(topic.getRangeCount())
              .setSession(session.takeSnapshot()));
    }
    isCopyCurrent = true;
    if (snapshot.build().getSerializedSize() <= GroupTable.MAX_SNAPSHOT_BYTES) {
      publishCopy(successor, snapshot.build());
    }
  }

  private void sendCopy(Member destination, GroupCopy.Builder copy) {
    rpc.call(
        Endpoint.ofControlLoop(destination.info()),
        CopyStore.STORE_COPY,
        copy.setGroup(group.getName()).build(),
        HolderSearch.TIMEOUT_NANOS,
        result -> {
          if (result.isFailure()) {
            resendAtNanos = context.getNanoTime();
          }
        });
  }
}
