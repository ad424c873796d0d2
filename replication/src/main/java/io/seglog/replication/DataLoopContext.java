package io.seglog.replication;

import io.seglog.membership.Membership;
import io.seglog.membership.Placement;
import io.seglog.metadata.MetadataService;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.runtime.Environment;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.storage.SegmentStore;
import java.util.List;

/**
 * The collaborators that the services of one data loop share.
 *
 * @param incarnationsSinceRestore empty unless the data directory was restored from a backup
 */
public record DataLoopContext(
    int loopIndex,
    int loopCount,
    BrokerIdentity identity,
    Settings settings,
    Environment environment,
    RpcNode rpc,
    SegmentStore store,
    MetadataService metadata,
    Membership membership,
    Placement placement,
    TrafficMeter traffic,
    List<Long> incarnationsSinceRestore) {
  public DataLoopContext(
      int loopIndex,
      int loopCount,
      BrokerIdentity identity,
      Settings settings,
      Environment environment,
      RpcNode rpc,
      SegmentStore store,
      MetadataService metadata,
      Membership membership,
      Placement placement) {
    this(
        loopIndex,
        loopCount,
        identity,
        settings,
        environment,
        rpc,
        store,
        metadata,
        membership,
        placement,
        new TrafficMeter(environment.eventLoop(), metadata),
        /* incarnationsSinceRestore= */ List.of());
  }

  public DataLoopContext withIncarnationsSinceRestore(List<Long> incarnations) {
    return new DataLoopContext(
        loopIndex,
        loopCount,
        identity,
        settings,
        environment,
        rpc,
        store,
        metadata,
        membership,
        placement,
        traffic,
        incarnations);
  }

  public boolean ownsRange(RangeId rangeId) {
    return rangeId.getLoopIndex(loopCount) == loopIndex;
  }
}
