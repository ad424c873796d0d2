package io.seglog.kafka.cluster;

import io.seglog.groups.GroupService;
import io.seglog.kafka.gateway.LinkMonitor;
import io.seglog.membership.ShardMap;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.config.Setting;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.security.BrokerSecurity;
import io.seglog.security.store.AccessService;
import io.seglog.transactions.TransactionAdmin;
import io.seglog.transactions.TransactionCoordinator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the adapters of all loops share. Loading this class loads no Kafka class.
 *
 * @param groups confined to {@code controlLoop}
 * @param transactions confined to {@code controlLoop}, as is {@code transactionAdmin}
 * @param security null if it is off
 */
public record BrokerServices(
    String clusterId,
    List<Setting<?>> knownSettings,
    List<RangeServices> dataLoops,
    ShardMap shardMap,
    EventLoop controlLoop,
    RpcNode controlRpc,
    LinkMonitor links,
    GroupService groups,
    TransactionCoordinator transactions,
    TransactionAdmin transactionAdmin,
    MemoryBudget requestMemory,
    AccessService access,
    @Nullable BrokerSecurity security) {
  /** Returns whether this broker reaches neither a majority of the brokers nor any shard. */
  public boolean isIsolated() {
    return groups.getLocator().isolation().isIsolated();
  }
}
