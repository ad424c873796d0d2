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

/**
 * The collaborators that the services of one data loop share.
 *
 * @param isRestored this process has started on a backup of its data directory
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
    boolean isRestored) {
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
        /* isRestored= */ false);
  }

  public DataLoopContext withRestored(boolean restored) {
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
        restored);
  }

  public boolean ownsRange(RangeId rangeId) {
    return rangeId.getLoopIndex(loopCount) == loopIndex;
  }
}
