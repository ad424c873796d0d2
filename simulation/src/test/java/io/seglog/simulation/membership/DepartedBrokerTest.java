package io.seglog.simulation.membership;

import io.seglog.simulation.fixture.ClusterFixture;
import org.junit.jupiter.api.Test;

/** G5: clients keep the addresses of decommissioned brokers, and must not wait for them. */
class DepartedBrokerTest {

  @Test
  void lookupFailsOverFromOneDepartedBrokerWithoutWaitingForAnother() {
    var fixture = new ClusterFixture(5, settings -> settings);

    fixture.decommissionBroker(fixture.cluster.getBrokers().getLast());
    fixture.decommissionBroker(fixture.cluster.getBrokers().getLast());

    fixture.requireLookupsOfNewClients(2);
  }
}
