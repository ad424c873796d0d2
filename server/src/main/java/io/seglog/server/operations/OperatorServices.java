package io.seglog.server.operations;

import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.server.Broker;
import java.util.function.Supplier;

/** Starts load reporting, and registers the handlers of {@link OperatorMethods}. */
public final class OperatorServices {
  private OperatorServices() {}

  public static void startServices(Broker broker) {
    RpcNode rpc = broker.controlLoop().rpc();
    var caller = new BrokerCaller(rpc, broker.controlLoop().membership());
    var healthService = new ClusterHealthService(broker.controlLoop());
    var diskProbe = DiskProbe.createForBroker(broker);
    var statusService =
        new BrokerStatusService(
            broker,
            caller,
            new LocalBrokerState(broker.controlLoop().membership(), caller),
            diskProbe);
    var intents = new ExclusionIntents(caller);
    var manager =
        new BrokerManager(broker.controlLoop().membership(), caller, healthService, intents);
    var linkCheck = new VoterLinkCheck(broker.controlLoop().membership().getShardMap(), caller);
    var confirmedHealth =
        new ConfirmedHealth(
            broker.controlLoop().membership(),
            healthService,
            new ConnectionCheck(caller),
            linkCheck);
    var sealer = new UncleanSealer(broker, caller);
    var uncleanRebuilder = new UncleanRangeRebuilder(broker, caller, sealer);
    rpc.registerMethod(
        OperatorMethods.GET_CLUSTER_HEALTH,
        call -> confirmedHealth.getHealth(call.getRequest(), call::sendResult));
    rpc.registerMethod(
        OperatorMethods.GET_BROKER_STATUS,
        call -> statusService.getStatus(call.getRequest(), call::sendResult));
    rpc.registerMethod(
        OperatorMethods.MANAGE_BROKER,
        call ->
            manager.manageBroker(
                call.getChannel()
                    .getState(CommandSession.class, CommandSession::new)
                    .createCommand(call)));
    rpc.registerMethod(
        VoterLinkCheck.CHECK_LINKS,
        call -> linkCheck.probeBrokers(call.getRequest(), call::sendResult));
    rpc.registerMethod(
        ExclusionIntents.ANNOUNCE_EXCLUSION,
        call -> call.sendResult(intents.recordIntent(call.getRequest())));
    rpc.registerMethod(OperatorMethods.SEAL_UNCLEANLY, uncleanRebuilder::rebuildRange);
    rpc.registerMethod(
        BrokerStatusService.SET_BROKER_STATE,
        call -> statusService.setState(call.getRequest(), call::sendResult));
    rpc.registerMethod(
        UncleanSealer.SEAL_LOCAL_REPLICA,
        call -> sealer.sealLocalReplica(call.getRequest(), call::sendResult));
    rpc.registerMethod(
        UncleanRangeRebuilder.SALVAGE_SEALED_SEGMENT,
        call -> uncleanRebuilder.rebuildLocalReplica(call.getRequest(), call::sendResult));
    var assessor =
        new StorageLossAssessor(broker.controlLoop().membership(), caller, healthService);
    rpc.registerMethod(
        StorageLossAssessor.ASSESS_STORAGE_LOSS,
        call -> assessor.assessLoss(call.getRequest(), call::sendResult));
    var copyVerifier = new CopyVerifier(broker, caller);
    rpc.registerMethod(
        CopyVerifier.FIND_MISSING_REPLICAS,
        call -> copyVerifier.findMissingReplicas(call.getRequest(), call::sendResult));
    var inspector = new ShardLogInspector(broker, copyVerifier);
    rpc.registerMethod(
        ShardLogInspector.INSPECT_SHARD_LOGS,
        call -> inspector.inspectLogs(call.getRequest(), call::sendResult));
    new LoadReporter(broker, diskProbe).sampleLoad();
    registerGauges(broker, rpc.getEnvironment().metrics());
  }

  private static void registerGauges(Broker broker, Metrics metrics) {
    Supplier<BrokerLoad> load = () -> broker.controlLoop().membership().getLocalMember().load();
    metrics.registerGauge(
        "ready",
        "1 if the broker has joined, its shard replicas have caught up, and it has reported the"
            + " replicas that it lacks.",
        () -> broker.isReady() ? 1 : 0);
    metrics.registerGauge(
        "refuses_segments",
        "1 if the disk is nearly full, hung or failed.",
        () -> load.get().getRefusesSegments() ? 1 : 0);
    metrics.registerGauge(
        "degraded",
        "1 while peers find this broker much slower than others, or cannot connect to it.",
        () -> load.get().hasDegradation() ? 1 : 0);
    metrics.registerGauge(
        "degraded_delay_milliseconds",
        "The delay that peers last measured for this broker while it is degraded, and otherwise 0.",
        () -> load.get().getDegradation().getDelayMillis());
    metrics.registerGauge(
        "disk_free_bytes",
        "Free and reusable space for the data directory.",
        () -> load.get().getFreeDiskBytes());
    metrics.registerGauge(
        "disk_size_bytes",
        "Size of the data directory's file system.",
        () -> load.get().getTotalDiskBytes());
    metrics.registerGauge(
        "shard_leaderless_replicas",
        "Local shard replicas that know no leader.",
        () ->
            broker.controlLoop().shardHost().describeReplicas().stream()
                .filter(replica -> !replica.hasLeaderId())
                .count());
  }
}
