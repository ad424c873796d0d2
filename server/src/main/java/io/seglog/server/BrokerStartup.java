package io.seglog.server;

import io.seglog.kafka.KafkaListener;
import io.seglog.kafka.cluster.BrokerServices;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.connection.ClientNetwork;
import io.seglog.kafka.gateway.LinkMonitor;
import io.seglog.metadata.admin.ShardSplitHandler;
import io.seglog.metadata.hosting.store.CopyMarker;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.raft.CopyState;
import io.seglog.replication.compaction.CompactionResources;
import io.seglog.replication.maintenance.InventoryAudit;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.Host;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionLimiter;
import io.seglog.runtime.network.Network;
import io.seglog.runtime.rpc.PeerAuthenticator;
import io.seglog.runtime.rpc.ReverseConnector;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.security.BrokerSecurity;
import io.seglog.security.SecuritySettings;
import io.seglog.security.TopicNameCache;
import io.seglog.server.balancing.LoadBalancer;
import io.seglog.server.listener.NativeAuthenticator;
import io.seglog.server.operations.DiskReplacement;
import io.seglog.server.operations.OperatorServices;
import io.seglog.server.recovery.ShardRecoveryService;
import io.seglog.server.usage.UsageServices;
import io.seglog.storage.SegmentStores;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts the control loop, then the data loops, and binds the listeners once all can answer. */
final class BrokerStartup {
  private final Host host;
  private final Disk disk;
  private final Settings settings;
  private final Consumer<Result<Broker>> callback;
  private final Environment controlEnvironment;

  BrokerStartup(Host host, Disk disk, Settings settings, Consumer<Result<Broker>> callback) {
    this.host = host;
    this.disk = disk;
    this.settings = settings;
    this.callback = callback;
    controlEnvironment = host.createEnvironment("control");
  }

  void startBroker() {
    controlEnvironment.eventLoop().execute(this::startControlLoop);
  }

  private void startControlLoop() {
    try {
      Quarantine.completeRequestedMove(disk);
      var context =
          BrokerContext.createIncarnation(
              host, disk, settings, controlEnvironment, startSecurity());
      Environment environment = context.secureEnvironment(controlEnvironment);
      if (IdentityFile.isOfEarlierRelease(disk)) {
        new UpgradeCheck(
                context, environment, result -> upgradeDirectory(result, context, environment))
            .probePeers();
      } else {
        startServices(context, environment);
      }
    } catch (IOException e) {
      reportFailure(ErrorCode.STORAGE_FAILED, e);
    }
  }

  private void upgradeDirectory(
      Result<Empty> check, BrokerContext context, Environment environment) {
    if (check.isFailure()) {
      callback.accept(Result.ofFailure(check.getFailure()));
      return;
    }
    try {
      IdentityFile.upgradeVersion(disk);
      startServices(context, environment);
    } catch (IOException e) {
      reportFailure(ErrorCode.STORAGE_FAILED, e);
    }
  }

  private void startServices(BrokerContext context, Environment environment) throws IOException {
    if (SegmentStores.isCopy(disk, /* loopIndex= */ 0)) {
      CopyMarker.writeState(disk, CopyState.COPIED);
    }
    ControlLoop control = ControlLoop.startServices(context, environment);
    Quarantine.startDeletions(context, control);
    startDataLoops(context, control);
  }

  private @Nullable BrokerSecurity startSecurity() throws IOException {
    if (settings.getValue(SecuritySettings.DIRECTORY).isEmpty()) {
      return null;
    }
    var security =
        new BrokerSecurity(
            settings,
            BrokerConfig.getAdvertisedHost(settings),
            controlEnvironment.clock(),
            controlEnvironment.metrics(),
            controlEnvironment.memory(),
            host::createWorker);
    security.startPolling(controlEnvironment.eventLoop());
    return security;
  }

  private void startDataLoops(BrokerContext context, ControlLoop control) {
    var compaction = new CompactionResources(host, controlEnvironment, settings);
    FanOut.<Integer, DataLoop>collectResults(
        IntStream.range(0, context.info().getDataLoopCount()).boxed().toList(),
        (loopIndex, loopCallback) -> {
          Environment environment = context.secureEnvironment(createDataEnvironment(loopIndex));
          environment
              .eventLoop()
              .execute(() ->
                  DataLoop.startServices(
                      context,
                      control,
                      compaction,
                      environment,
                      loopIndex,
                      controlEnvironment.eventLoop().bindCallback(loopCallback)));
        },
        result -> {
          if (result.isSuccess()) {
            bindListeners(context, control, result.getValue());
          } else if (result.hasErrorCode(ErrorCode.DATA_DAMAGED)) {
            reportDamagedStore(context, result.getFailure().getMessage());
          } else {
            callback.accept(Result.ofFailure(result.getFailure()));
          }
        });
  }

  private void reportDamagedStore(BrokerContext context, String message) {
    try {
      String directory = Quarantine.requestMove(disk, context.identity().getStorageId());
      callback.accept(
          Result.ofFailure(
              ErrorCode.DATA_DAMAGED,
              "%s. Start the broker again: it moves its files to %s/%s, and is repaired from the other brokers like one with a new disk"
                  .formatted(message, disk, directory)));
    } catch (IOException e) {
      reportFailure(ErrorCode.STORAGE_FAILED, new IOException(message + "; then " + e, e));
    }
  }

  private Environment createDataEnvironment(int loopIndex) {
    return loopIndex == 0 && BrokerConfig.getCoreCount(settings) == 1
        ? controlEnvironment
        : host.createEnvironment("data-" + loopIndex);
  }

  private void bindListeners(BrokerContext context, ControlLoop control, List<DataLoop> dataLoops) {
    var limiter =
        new ConnectionLimiter(
            settings.getValue(BrokerSettings.MAX_CONNECTIONS),
            control.membership()::isMemoryExhausted,
            controlEnvironment.metrics());
    controlEnvironment.memory().addSource(MemoryKind.CONNECTIONS, limiter::getClientCount);
    if (context.security() != null) {
      context.security().setConnectionLimiter(limiter);
    }
    var broker =
        new Broker(
            context, control, dataLoops, createKafkaListener(context, control, dataLoops, limiter));
    InventoryAudit audit =
        InventoryAudit.startAudits(
            dataLoops.stream().map(DataLoop::maintenance).toList(),
            control.membership().getShardMap(),
            context.isNewStorage());
    control.membership().setStorageCopyListener(audit::restartAudits);
    control.membership().setRefutationListener(audit::requestEarlyAudit);
    control
        .membership()
        .getShardMap()
        .addGenerationListener(controlEnvironment.eventLoop(), _ -> audit.auditNow());
    OperatorServices.startServices(broker);
    ShardRecoveryService.startServices(broker);
    ControlLoop shardLoop = broker.controlLoop();
    shardLoop
        .rpc()
        .registerMethod(
            OperatorMethods.SPLIT_SHARD,
            new ShardSplitHandler(shardLoop.router(), shardLoop.membership().getShardMap())
                ::handleRequest);
    UsageServices.startServices(broker);
    LoadBalancer.startBalancing(broker);
    var nodesByService = new ArrayList<RpcNode>(List.of(broker.controlLoop().rpc()));
    broker.dataLoops().forEach(dataLoop -> nodesByService.add(dataLoop.context().rpc()));
    var acceptor =
        new RpcAcceptor(
            controlEnvironment.eventLoop(),
            broker.context().clusterId(),
            nodesByService,
            createAuthenticatorFactory(broker),
            limiter);
    var reverseConnector =
        new ReverseConnector(control.rpc(), control.membership()::isUnconnectable);
    reverseConnector.serveRequests(acceptor);
    nodesByService.forEach(node -> node.setReverseConnector(reverseConnector));
    Address address = BrokerConfig.getListenAddress(settings, BrokerSettings.PORT);
    try {
      VolumeGuard.markVolumes(disk, context.identity().getStorageId(), dataLoops.size());
      CopyMarker.clearState(disk);
      // Unlike controlEnvironment, the loop's own environment has TLS if security is on.
      Network network = broker.controlLoop().environment().network();
      network.listen(address, acceptor::acceptConnection);
      broker
          .kafkaListener()
          .listen(
              network,
              BrokerConfig.getListenAddress(settings, BrokerSettings.KAFKA_PORT),
              ClientNetwork.DEFAULT);
      for (NamedListener listener : settings.getValue(BrokerSettings.KAFKA_LISTENERS)) {
        broker
            .kafkaListener()
            .listen(network, listener.bindAddress(), new ClientNetwork(listener.name()));
      }
      broker
          .controlLoop()
          .membership()
          .startGossip(
              address,
              (predecessor, exclusion) ->
                  new DiskReplacement(
                          broker, predecessor, () -> verifyDirectory(broker.context()), exclusion)
                      .startWaiting());
    } catch (IOException e) {
      reportFailure(ErrorCode.INVALID_CONFIG, e);
      return;
    }
    callback.accept(Result.ofValue(broker));
  }

  /**
   * Stops the process, so that its supervisor restarts it, if a volume now covers its directory.
   */
  private boolean verifyDirectory(BrokerContext context) {
    if (!IdentityFile.hasOtherStorageId(disk, context.identity().getStorageId())) {
      return true;
    }
    host.failProcess(
        new IOException(
            "data directory %s was mounted or replaced after the start. Restart the broker."
                .formatted(disk)));
    return false;
  }

  private static KafkaListener createKafkaListener(
      BrokerContext context, ControlLoop control, List<DataLoop> loops, ConnectionLimiter limiter) {
    var links = new LinkMonitor(control.rpc(), control.membership());
    List<RangeServices> dataLoops =
        loops.stream()
            .map(loop ->
                new RangeServices(
                    loop.context(), loop.replication().getRangeLeaders(), loop.reader(), links))
            .toList();
    return new KafkaListener(
        new BrokerServices(
            context.clusterId(),
            BrokerConfig.ALL_SETTINGS,
            dataLoops,
            control.membership().getShardMap(),
            control.environment().eventLoop(),
            control.rpc(),
            links,
            control.groups(),
            control.transactions(),
            control.transactionAdmin(),
            context.requestMemory(),
            control.access(),
            context.security()),
        limiter);
  }

  private static Function<Connection, PeerAuthenticator> createAuthenticatorFactory(Broker broker) {
    BrokerSecurity security = broker.context().security();
    if (security == null) {
      return _ -> PeerAuthenticator.NONE;
    }
    List<TopicNameCache> namesByService =
        Stream.concat(
                Stream.of(
                    new TopicNameCache(
                        broker.controlLoop().router(),
                        security.getTopicNames(),
                        broker.getEventLoop())),
                broker.dataLoops().stream()
                    .map(loop ->
                        new TopicNameCache(
                            loop.context().metadata(),
                            security.getTopicNames(),
                            loop.getEventLoop())))
            .toList();
    return connection -> new NativeAuthenticator(security, namesByService, connection);
  }

  private void reportFailure(ErrorCode code, IOException cause) {
    // The message of a subclass such as AccessDeniedException is only a path.
    callback.accept(
        Result.ofFailure(
            code,
            cause.getClass() == IOException.class
                ? String.valueOf(cause.getMessage())
                : cause.toString()));
  }
}
