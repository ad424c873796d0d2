package io.seglog.server.operations;

import io.seglog.protocol.OperatorMethods;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.server.Broker;

/** Starts load reporting, and registers the handlers of {@link OperatorMethods}. */
public final class OperatorServices {
  private OperatorServices() {}

  public static void startServices(Broker broker) {
    RpcNode rpc = broker.controlLoop().rpc();
    var caller = new BrokerCaller(rpc, broker.controlLoop().membership());
    var healthService = new ClusterHealthService(broker.controlLoop());
    var statusService = new BrokerStatusService(broker, caller);
    var manager = new BrokerManager(broker.controlLoop().membership(), caller, healthService);
    var sealer = new UncleanSealer(broker, caller);
    rpc.registerMethod(
        OperatorMethods.GET_CLUSTER_HEALTH, call -> healthService.getHealth(call::sendResult));
    rpc.registerMethod(
        OperatorMethods.GET_BROKER_STATUS,
        call -> statusService.getStatus(call.getRequest(), call::sendResult));
    rpc.registerMethod(
        OperatorMethods.MANAGE_BROKER,
        call -> manager.manageBroker(call.getRequest(), call::sendResult));
    rpc.registerMethod(
        OperatorMethods.SEAL_UNCLEANLY,
        call -> sealer.sealRange(call.getRequest(), call::sendResult));
    rpc.registerMethod(
        BrokerStatusService.SET_BROKER_STATE,
        call -> statusService.setState(call.getRequest(), call::sendResult));
    rpc.registerMethod(
        UncleanSealer.SEAL_LOCAL_REPLICA,
        call -> sealer.sealLocalReplica(call.getRequest(), call::sendResult));
    new LoadReporter(broker).sampleLoad();
  }
}
