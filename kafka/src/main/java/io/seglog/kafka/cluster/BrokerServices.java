package io.seglog.kafka.cluster;

import io.seglog.groups.GroupService;
import io.seglog.membership.ShardMap;
import io.seglog.runtime.EventLoop;
import java.util.List;

/**
 * What the adapters of all loops share. Loading this class loads no Kafka class.
 *
 * @param groups confined to {@code controlLoop}
 */
public record BrokerServices(
    String clusterId,
    List<RangeServices> dataLoops,
    ShardMap shardMap,
    EventLoop controlLoop,
    GroupService groups) {}
