package io.seglog.simulation.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.simulation.fixture.ClusterFixture;
import org.junit.jupiter.api.Test;

class RefusedDrainTest {
  @Test
  void refusesDrainDefinitelyWhileAnotherOfThreeBrokersIsDown() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.cluster.getBrokers().getLast().getMachine().killProcess();
    fixture.runSeconds(10);

    Result<ManageBrokerResponse> result =
        fixture.simulator.awaitResult(
            callback -> fixture.admin.manageBroker(0, ManageBrokerRequest.Action.DRAIN, callback));

    assertThat(result.getFailure().getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void namesShortageThatKeepsAcceptedDrainFromEnding() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.<ManageBrokerResponse>requireSuccess(
        callback -> fixture.admin.manageBroker(0, ManageBrokerRequest.Action.DRAIN, callback));
    fixture.cluster.getBrokers().getLast().getMachine().killProcess();
    fixture.runSeconds(10);
    // The draining broker is needed for the second copy.
    fixture.appendRecords(1);

    ManageBrokerResponse response =
        fixture.requireSuccess(
            callback -> fixture.admin.manageBroker(0, ManageBrokerRequest.Action.DRAIN, callback));

    assertThat(response.getRemainingWork()).contains("only 1 other brokers accept segments");
  }
}
