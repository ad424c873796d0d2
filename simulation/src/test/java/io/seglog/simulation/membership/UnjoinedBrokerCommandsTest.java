package io.seglog.simulation.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
import io.seglog.membership.Membership;
import io.seglog.membership.MembershipSettings;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.ManageBrokerRequest.Action;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Commands that a broker receives about itself before it has joined. */
class UnjoinedBrokerCommandsTest {
  private final ClusterFixture fixture =
      new ClusterFixture(
          4, settings -> settings.withValue(MembershipSettings.DISK_REPLACEMENT_DELAY, "1h"));
  private final SimulatedBroker target = fixture.cluster.getBrokers().getLast();
  private final BrokerInfo targetInfo =
      target.findMembership().orElseThrow().getLocalMember().info();

  /** The join adopts the cluster's record of the state if the directory was restored. */
  @Test
  void refusesActivationRetryablyBeforeJoin() {
    target.getMachine().killProcess();
    List<SimulatedBroker> others = fixture.cluster.getBrokers().subList(0, 3);
    ClusterFixture.setPaused(others, true);
    target.startIfStopped();
    fixture.runSeconds(1);
    assertThat(target.findMembership().filter(Membership::isReady)).isEmpty();

    assertThat(sendToTarget(Action.ACTIVATE))
        .matches(result -> result.isFailure() && Failures.isRetryable(result.getFailure()));

    ClusterFixture.setPaused(others, false);
    assertThat(sendToTarget(Action.ACTIVATE)).matches(Result::isSuccess);
  }

  @Test
  void excludesPreviousDiskThroughItsReplacement() {
    target.wipeDisk();
    target.startIfStopped();
    fixture.runSeconds(5);
    assertThat(target.isReady()).isFalse();

    assertThat(sendToTarget(Action.DECLARE_LOST)).matches(Result::isSuccess);

    fixture.waitUntil(target::isReady);
    assertThat(sendToTarget(Action.DECLARE_LOST).getFailure().getMessage()).contains("is running");
  }

  private Result<ManageBrokerResponse> sendToTarget(Action action) {
    var admin =
        new AdminCore(
            new ClientContext(
                fixture.client.getEnvironment(),
                ClientConfig.of(List.of(Endpoint.ofControlLoop(targetInfo).address()))
                    .withTimeout(Duration.ofSeconds(20))));
    return fixture.simulator.awaitResult(
        callback -> admin.manageBroker(target.getId(), action, callback));
  }
}
