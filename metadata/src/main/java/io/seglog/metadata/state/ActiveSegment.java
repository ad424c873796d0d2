package io.seglog.metadata.state;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.SegmentInfo;
import java.util.Arrays;
import java.util.List;

/** The packed replicas of an active segment. Its range holds its epoch and base offset. */
final class ActiveSegment {
  private final StorageTable storages;
  private final long openedAtMillis;
  private final long packedReplicas;
  private final long[] incarnations;
  private final boolean opensWithSoleFollower;

  ActiveSegment(
      StorageTable storages,
      List<BrokerIdentity> replicas,
      boolean opensWithSoleFollower,
      long openedAtMillis) {
    this.opensWithSoleFollower = opensWithSoleFollower;
    this.storages = storages;
    this.openedAtMillis = openedAtMillis;
    packedReplicas = storages.packReplicas(replicas);
    incarnations = new long[replicas.size()];
    Arrays.setAll(incarnations, index -> replicas.get(index).getIncarnation());
  }

  private ActiveSegment(StorageTable storages, ActiveSegment source) {
    this.storages = storages;
    openedAtMillis = source.openedAtMillis;
    packedReplicas = source.packedReplicas;
    incarnations = source.incarnations;
    opensWithSoleFollower = source.opensWithSoleFollower;
  }

  ActiveSegment withStorages(StorageTable newStorages) {
    return newStorages.equals(storages) ? this : new ActiveSegment(newStorages, this);
  }

  long getLeaderIncarnation() {
    return incarnations[0];
  }

  /** Returns the followers without their incarnations. */
  List<BrokerIdentity> listFollowers() {
    return storages.unpackReplicas(packedReplicas).subList(1, incarnations.length);
  }

  SegmentInfo toInfo(int epoch, long baseOffset) {
    var segment =
        SegmentInfo.newBuilder()
            .setEpoch(epoch)
            .setBaseOffset(baseOffset)
            .setOpensWithSoleFollower(opensWithSoleFollower)
            .setOpenedAtMillis(openedAtMillis);
    List<BrokerIdentity> replicas = storages.unpackReplicas(packedReplicas);
    for (int index = 0; index < incarnations.length; index++) {
      segment.addReplicas(replicas.get(index).toBuilder().setIncarnation(incarnations[index]));
    }
    return segment.build();
  }
}
