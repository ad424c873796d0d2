package io.seglog.server;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.StorageIdentity;
import io.seglog.runtime.Disk;
import io.seglog.runtime.Environment;
import io.seglog.runtime.Host;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.rpc.RpcNode;
import java.io.IOException;
import java.util.random.RandomGenerator;

/** What all loops of one broker incarnation share. Thread-safe. */
public record BrokerContext(
    Host host,
    Disk disk,
    Settings settings,
    String clusterId,
    BrokerIdentity identity,
    BrokerInfo info,
    boolean isNewStorage) {

  /** Opens or formats the data directory, which blocks, and starts a new incarnation. */
  static BrokerContext createIncarnation(
      Host host, Disk disk, Settings settings, RandomGenerator random) throws IOException {
    long newStorageId = random.nextLong(1, Long.MAX_VALUE);
    StorageIdentity storage =
        IdentityFile.loadIdentity(
            disk,
            StorageIdentity.newBuilder()
                .setClusterId(settings.getValue(BrokerSettings.CLUSTER_ID))
                .setBrokerId(settings.getValue(BrokerSettings.BROKER_ID))
                .setStorageId(newStorageId)
                .setDataLoopCount(BrokerConfig.getDataLoopCount(settings))
                .build());
    BrokerIdentity identity =
        BrokerIdentity.newBuilder()
            .setBrokerId(storage.getBrokerId())
            .setStorageId(storage.getStorageId())
            .setIncarnation(random.nextLong(1, Long.MAX_VALUE))
            .build();
    return new BrokerContext(
        host,
        disk,
        settings,
        storage.getClusterId(),
        identity,
        BrokerConfig.createBrokerInfo(settings, storage.getDataLoopCount()),
        storage.getStorageId() == newStorageId);
  }

  RpcNode createRpcNode(Environment environment) {
    return new RpcNode(
        environment, Hello.newBuilder().setClusterId(clusterId).setBroker(identity).build());
  }
}
