package io.seglog.metadata.hosting;

import com.google.protobuf.ByteString;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Hello;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A simulated broker that runs only gossip and a {@link ShardHost}. */
final class HostingBroker implements ShardApplication.Factory<Integer> {
  private static final String CLUSTER_ID = "hosting-test";
  private static final int PORT = 9000;

  final int id;
  final SimulatedMachine machine;
  final Map<Integer, RecordingApplication> applicationsByShard = new TreeMap<>();
  final List<String> decodingThreadNames = new ArrayList<>();
  MembershipService membership;
  ShardHost shardHost;

  private final HostingCluster cluster;
  private long storageId;

  HostingBroker(HostingCluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
    machine = cluster.simulator.addMachine(getAddress(id).host());
    storageId = createRandomId();
  }

  static Address getAddress(int brokerId) {
    return new Address("broker" + brokerId, PORT);
  }

  static int getDatacenterIndex(int brokerId) {
    return brokerId % 3;
  }

  void startProcess() {
    SimulatedProcess process = machine.startProcess();
    cluster.processMetrics.add(process.getMetrics());
    applicationsByShard.clear();
    Environment environment = process.createEnvironment("control");
    BrokerIdentity identity =
        BrokerIdentity.newBuilder()
            .setBrokerId(id)
            .setStorageId(storageId)
            .setIncarnation(createRandomId())
            .build();
    var rpcNode =
        new RpcNode(
            environment, Hello.newBuilder().setClusterId(CLUSTER_ID).setBroker(identity).build());
    var acceptor = new RpcAcceptor(environment.eventLoop(), CLUSTER_ID, List.of(rpcNode));
    List<Address> seeds = List.of(getAddress(0), getAddress(1), getAddress(2));
    Disk disk = machine.getDisk();
    membership =
        new MembershipService(
            identity,
            createInfo(),
            CLUSTER_ID,
            seeds,
            process,
            environment,
            rpcNode,
            disk,
            cluster.settings);
    try {
      shardHost =
          ShardHost.start(
              process, rpcNode, disk, cluster.settings, membership, membership.getShardMap(), this);
      environment.network().listen(getAddress(id), acceptor::acceptConnection);
      membership.startGossip(getAddress(id), (_, exclusion) -> exclusion.run());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Kills the process if it runs, changes the disk, and starts a new process. */
  void restartProcess(Consumer<SimulatedDisk> diskChange) {
    if (machine.isProcessRunning()) {
      machine.killProcess();
    }
    diskChange.accept(machine.getDisk());
    startProcess();
  }

  void restartProcess() {
    restartProcess(_ -> {});
  }

  void restartWithEmptyDisk() {
    storageId = createRandomId();
    restartProcess(SimulatedDisk::wipeContents);
  }

  boolean isActive() {
    return machine.isProcessRunning() && !machine.getProcess().isPaused();
  }

  boolean leadsShard(int shardId) {
    return isActive() && applicationsByShard.containsKey(shardId) && getGroup(shardId).isLeader();
  }

  long countLedShards() {
    return applicationsByShard.keySet().stream().filter(this::leadsShard).count();
  }

  ShardGroup<Integer> getGroup(int shardId) {
    return applicationsByShard.get(shardId).group;
  }

  @Override
  public ShardApplication.Restorer decodeSnapshot(int shardId, List<ByteString> chunks) {
    decodingThreadNames.add(cluster.simulator.getCurrentThreadName());
    return ShardApplication.Factory.super.decodeSnapshot(shardId, chunks);
  }

  @Override
  public ShardApplication<Integer> createApplication(ShardGroup<Integer> group) {
    int shardId = group.getShardInfo().getShardId();
    var application = new RecordingApplication(group, cluster.getHistory(shardId));
    applicationsByShard.put(shardId, application);
    return application;
  }

  private BrokerInfo createInfo() {
    return BrokerInfo.newBuilder()
        .setBrokerId(id)
        .setHost(machine.getHostName())
        .setPort(PORT)
        .setDatacenter("dc" + getDatacenterIndex(id))
        .setRack("rack" + id % 24)
        .setDataLoopCount(1)
        .build();
  }

  private long createRandomId() {
    return cluster.simulator.getRandom().nextLong(1, Long.MAX_VALUE);
  }
}
