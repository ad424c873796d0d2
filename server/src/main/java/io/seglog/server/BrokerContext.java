package io.seglog.server;

import io.seglog.metadata.hosting.bootstrap.PlanAcceptor;
import io.seglog.metadata.hosting.store.RaftStore;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.StorageIdentity;
import io.seglog.replication.fairness.BrokerTenants;
import io.seglog.replication.maintenance.RepairThrottles;
import io.seglog.runtime.Environment;
import io.seglog.runtime.Host;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.rpc.Initialization;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.security.BrokerSecurity;
import io.seglog.storage.SegmentStores;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What all loops of one broker incarnation share. Thread-safe. {@code security} is null if it is
 * off.
 */
public record BrokerContext(
    Host host,
    Disk disk,
    Settings settings,
    String clusterId,
    Initialization initialization,
    BrokerIdentity identity,
    BrokerInfo info,
    boolean isNewStorage,
    List<Long> incarnationsSinceRestore,
    RepairThrottles repairThrottles,
    BrokerTenants brokerTenants,
    MemoryBudget requestMemory,
    @Nullable BrokerSecurity security) {

  /** Opens or formats the data directory, which blocks, and starts a new incarnation. */
  static BrokerContext createIncarnation(
      Host host,
      Disk disk,
      Settings settings,
      Environment environment,
      @Nullable BrokerSecurity security)
      throws IOException {
    RandomGenerator random = environment.random();
    long newStorageId = random.nextLong(1, Long.MAX_VALUE);
    StorageIdentity storage =
        IdentityFile.loadIdentity(
            disk,
            StorageIdentity.newBuilder()
                .setClusterId(settings.getValue(BrokerSettings.CLUSTER_ID))
                .setBrokerId(settings.getValue(BrokerSettings.BROKER_ID))
                .setStorageId(newStorageId)
                .setInitializationId(Initialization.NONE)
                .setDataLoopCount(BrokerConfig.getDataLoopCount(settings))
                .build());
    BrokerIdentity identity =
        BrokerIdentity.newBuilder()
            .setBrokerId(storage.getBrokerId())
            .setStorageId(storage.getStorageId())
            .setIncarnation(random.nextLong(1, Long.MAX_VALUE))
            .build();
    MemoryLimits.applyLimits(environment.memory(), settings.getValue(BrokerSettings.STATE_BYTES));
    var requestMemory = new MemoryBudget(settings.getValue(BrokerSettings.REQUEST_MEMORY_BYTES));
    environment.memory().addSource(MemoryKind.REQUESTS, requestMemory::getReservedBytes);
    return new BrokerContext(
        host,
        disk,
        settings,
        storage.getClusterId(),
        new Initialization(
            storage.getInitializationId(),
            Initialization.needsPlanHash(storage.getInitializationId())
                ? PlanAcceptor.readPlanHash(disk)
                : 0,
            id ->
                IdentityFile.writeIdentity(
                    disk, storage.toBuilder().setInitializationId(id).build()),
            environment.metrics()),
        identity,
        BrokerConfig.createBrokerInfo(settings, storage.getDataLoopCount()),
        storage.getStorageId() == newStorageId,
        RestoreHistory.recordIncarnation(disk, identity.getIncarnation()),
        RepairThrottles.fromSettings(settings, environment.clock()),
        new BrokerTenants(environment.clock().getNanoTime()),
        requestMemory,
        security);
  }

  /** Returns whether the data directory was ever restored from a backup. */
  public boolean isRestored() {
    return !incarnationsSinceRestore.isEmpty();
  }

  RpcNode createRpcNode(Environment environment) {
    var node =
        new RpcNode(
            environment,
            Hello.newBuilder().setClusterId(clusterId).setBroker(identity).build(),
            environment.network()::connect,
            initialization);
    node.setRequestMemory(requestMemory);
    return node;
  }

  Environment secureEnvironment(Environment environment) {
    return security == null ? environment : security.secureEnvironment(environment);
  }

  /** Returns the subdirectories of a data directory that hold the broker's state. */
  public static List<String> listSubdirectories(int dataLoopCount) {
    return Stream.concat(
            Stream.of(RaftStore.DIRECTORY),
            IntStream.range(0, dataLoopCount).mapToObj(SegmentStores::getDirectoryName))
        .toList();
  }
}
