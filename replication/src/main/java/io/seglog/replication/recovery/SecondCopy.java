package io.seglog.replication.recovery;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.Seal;
import io.seglog.replication.peer.PeerContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The last step of a recovery: makes sure that a second broker holds the segment up to the end of
 * {@code seal}, which the local replica has synced, and records the complete replicas in it.
 *
 * @param noTargetListener runs instead of {@code callback} if no broker can take the copy
 */
record SecondCopy(
    PeerContext context,
    SegmentId segmentId,
    long baseOffset,
    List<BrokerIdentity> replicas,
    int localIndex,
    FenceQuorum quorum,
    TailCopier copier,
    Seal.Builder seal,
    Consumer<Result<Seal>> callback,
    Runnable noTargetListener) {
  void ensureSecondCopy() {
    var shortIndexes = new ArrayDeque<Integer>();
    for (int index : quorum.listHolderIndexes()) {
      if (index == localIndex || quorum.getReplicaEndOffset(index) >= seal.getEndOffset()) {
        markComplete(index);
      } else {
        shortIndexes.add(index);
      }
    }
    if (quorum.isSyncedBySilentLeader(seal.getEndOffset())) {
      markComplete(0);
    }
    copyToNextReplica(shortIndexes);
  }

  private void copyToNextReplica(Queue<Integer> shortIndexes) {
    if (Integer.bitCount(seal.getCompleteReplicaMask()) >= 2) {
      callback.accept(Result.ofValue(seal.build()));
    } else if (shortIndexes.isEmpty()) {
      copyToSpareBroker();
    } else {
      int index = shortIndexes.remove();
      copier.pushTail(
          replicas.get(index),
          quorum.getReplicaEndOffset(index),
          seal.getEndOffset(),
          result -> {
            if (result.isSuccess()) {
              markComplete(index);
            }
            copyToNextReplica(shortIndexes);
          });
    }
  }

  /** Makes the second copy on another broker, because no listed replica can take it. */
  private void copyToSpareBroker() {
    int index = quorum.selectReplaceableIndex(localIndex);
    List<Integer> keptIds =
        IntStream.range(0, replicas.size())
            .filter(i -> i != index)
            .mapToObj(i -> replicas.get(i).getBrokerId())
            .toList();
    Member target =
        context
            .loop()
            .placement()
            .selectAdditionalReplica(
                keptIds,
                brokerId ->
                    context.health().isExcluded(brokerId)
                        || runsOnListedDisk(context, replicas, brokerId),
                member -> Hashes.mixBits((long) segmentId.hashCode() + member.getBrokerId()));
    if (target == null) {
      target = findDrainingSpare(keptIds);
    }
    if (target == null) {
      noTargetListener.run();
      return;
    }
    markComplete(index);
    if (index < replicas.size()) {
      seal.setReplacedReplicaIndex(index);
    }
    seal.setAddedReplica(target.identity().toBuilder().clearIncarnation());
    copier.pushTail(
        target.identity(),
        baseOffset,
        seal.getEndOffset(),
        result -> callback.accept(result.map(_ -> seal.build())));
  }

  /** A draining broker keeps sealed data, and a replaced one joins only after this recovery. */
  private @Nullable Member findDrainingSpare(List<Integer> keptIds) {
    Membership membership = context.loop().membership();
    return membership.listMembers().stream()
        .filter(member ->
            member.state() == BrokerState.DRAINING
                && member.liveness() == Liveness.ALIVE
                && !member.load().getRefusesSegments())
        .filter(member ->
            !keptIds.contains(member.getBrokerId())
                && !runsOnListedDisk(context, replicas, member.getBrokerId()))
        .findFirst()
        .orElse(null);
  }

  private static boolean runsOnListedDisk(
      PeerContext context, List<BrokerIdentity> replicas, int brokerId) {
    Member member = context.loop().membership().findMember(brokerId);
    return member != null
        && replicas.stream()
            .anyMatch(replica -> replica.getStorageId() == member.identity().getStorageId());
  }

  private void markComplete(int index) {
    seal.setCompleteReplicaMask(seal.getCompleteReplicaMask() | (1 << index));
  }
}
