package io.seglog.simulation.fault;

import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.simulation.cluster.Operator;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;

/** Planned changes to the set of brokers, which may overlap with any fault. */
record MembershipChanges(SimulatedCluster cluster) {
  private static final int MIN_BROKER_COUNT = 3;
  private static final int MAX_ADDED_BROKER_COUNT = 3;

  Fault addBroker() {
    return cluster.getBrokers().size() < cluster.getProfile().brokerCount() + MAX_ADDED_BROKER_COUNT
        ? Fault.ofIrreversible(cluster.addBroker())
        : Fault.SKIPPED;
  }

  /** Like SIGTERM, followed by SIGKILL if the broker is still running when the fault ends. */
  Fault stopGracefully(SimulatedBroker broker) {
    if (broker.findInstance().isEmpty() || !broker.markStopping()) {
      return Fault.SKIPPED;
    }
    broker.stopGracefully();
    return new Fault(broker, broker::restartProcess);
  }

  Fault drainBroker(SimulatedBroker broker) {
    Operator operator = cluster.getOperator();
    return operator.startAction(broker, ManageBrokerRequest.Action.DRAIN)
        ? new Fault(broker, () -> operator.startAction(broker, ManageBrokerRequest.Action.ACTIVATE))
        : Fault.SKIPPED;
  }

  Fault decommissionBroker(SimulatedBroker broker) {
    return startRemoval(broker, ManageBrokerRequest.Action.DECOMMISSION)
        ? Fault.ofIrreversible(broker)
        : Fault.SKIPPED;
  }

  /** {@code broker} must be the one whose data may be lost. */
  Fault destroyBroker(SimulatedBroker broker) {
    if (!startRemoval(broker, ManageBrokerRequest.Action.DECLARE_LOST)) {
      return Fault.SKIPPED;
    }
    cluster.removeBroker(broker);
    return Fault.ofIrreversible(broker);
  }

  /** Broker 0 stays, so that one seed and bootstrap address remains valid. */
  private boolean startRemoval(SimulatedBroker broker, ManageBrokerRequest.Action action) {
    if (broker.getId() == 0 || !cluster.getOperator().startAction(broker, action)) {
      return false;
    }
    long remainingCount =
        cluster.getBrokers().stream()
            .filter(other -> !other.equals(broker) && !other.isRemovalExpected())
            .count();
    if (remainingCount < MIN_BROKER_COUNT) {
      cluster.addBroker();
    }
    return true;
  }
}
