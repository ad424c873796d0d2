package io.seglog.server;

import io.seglog.membership.BrokerRelay;
import io.seglog.protocol.Result;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.RangeReader;
import io.seglog.replication.Replication;
import io.seglog.replication.ReplicationSettings;
import io.seglog.replication.compaction.CompactionResources;
import io.seglog.replication.compaction.Compactor;
import io.seglog.replication.maintenance.ReplicaMaintenance;
import io.seglog.replication.read.RangeReadService;
import io.seglog.replication.read.ReplicaChecker;
import io.seglog.replication.read.SegmentReader;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.PacingPolicy;
import io.seglog.security.BrokerSecurity;
import io.seglog.server.listener.NativeDataService;
import io.seglog.storage.SegmentStores;
import java.util.function.Consumer;

/** The services of one data loop: storage, replication and reads for its share of the ranges. */
public record DataLoop(
    DataLoopContext context,
    Replication replication,
    RangeReader reader,
    ReplicaMaintenance maintenance,
    NativeDataService nativeService) {

  /**
   * Recovers the loop's store, then starts its services. Runs on the loop of {@code environment}.
   */
  static void startServices(
      BrokerContext broker,
      ControlLoop control,
      CompactionResources compaction,
      Environment environment,
      int loopIndex,
      Consumer<Result<DataLoop>> callback) {
    int loopCount = broker.info().getDataLoopCount();
    SegmentStores.openStore(
        broker.host(),
        environment,
        broker.disk(),
        broker.settings(),
        loopIndex,
        loopCount,
        result ->
            callback.accept(
                result
                    .map(store ->
                        new DataLoopContext(
                                loopIndex,
                                loopCount,
                                broker.identity(),
                                broker.settings(),
                                environment,
                                broker.createRpcNode(environment),
                                store,
                                control.router().createLoopService(environment.eventLoop()),
                                control.membership(),
                                control.membership().getPlacement())
                            .withIncarnationsSinceRestore(broker.incarnationsSinceRestore()))
                    .map(context -> createServices(broker, compaction, control, context))));
  }

  public EventLoop getEventLoop() {
    return context.environment().eventLoop();
  }

  private static DataLoop createServices(
      BrokerContext broker,
      CompactionResources compaction,
      ControlLoop control,
      DataLoopContext context) {
    BrokerRelay.registerHandler(context.rpc(), context.membership());
    var replication =
        new Replication(context, broker.host(), broker.disk(), broker.brokerTenants());
    replication.watchShardGenerations(control.membership().getShardMap());
    replication.serveTransactions(
        control.transactions().createLoopResolver(context.rpc(), context.loopIndex()));
    BrokerSecurity security = broker.security();
    if (security != null) {
      var scanner =
          new TopicNameScanner(
              context.environment().eventLoop(), replication, security.getTopicNames());
      security.getTopicNames().addLookupFailureListener(scanner::requestName);
    }
    var checker = new ReplicaChecker(context, replication.getActiveReplicas());
    var segmentReader =
        new SegmentReader(
            context,
            replication.getActiveReplicas(),
            checker,
            broker.repairThrottles().outbound(),
            replication.getLostMarkers());
    var reader =
        new RangeReadService(
            context, replication.getRangeLeaders(), replication.getActiveReplicas(), segmentReader);
    PacingPolicy pacing = context.environment().eventLoop().getPacing();
    pacing.setFrameIntervalNanos(context.settings().getValue(ReplicationSettings.FRAME_INTERVAL));
    pacing.setRoundLimitNanos(context.settings().getValue(ReplicationSettings.ROUND_LIMIT));
    var nativeService = new NativeDataService(context, replication.getRangeLeaders(), reader);
    var maintenance =
        new ReplicaMaintenance(
            context,
            replication.getActiveReplicas(),
            checker,
            segmentReader,
            broker.repairThrottles().inbound());
    var _ = new Compactor(context, segmentReader, maintenance, compaction);
    return new DataLoop(context, replication, reader, maintenance, nativeService);
  }
}
