package io.seglog.metadata.routing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Member;
import io.seglog.metadata.MetadataCluster;
import io.seglog.metadata.TestBroker;
import io.seglog.protocol.message.Hello;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.RpcNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RelayMonitorTest {
  private final MetadataCluster cluster = new MetadataCluster(3, 1);
  private final TestBroker relay = cluster.brokers.getFirst();
  private final Environment environment = cluster.simulator.createEnvironment("origin");
  private final RelayMonitor monitor =
      new RelayMonitor(new RpcNode(environment, Hello.getDefaultInstance()));

  @Test
  void detectsPausedRelayWithinOneSecond() {
    relay.machine.getProcess().setPaused(true);
    startWaiting();

    assertThat(failsWithin(700)).isFalse();
    assertThat(failsWithin(200)).isTrue();
  }

  @Test
  void detectsPauseAfterLongBacklogWithinFiveSeconds() {
    startWaiting();
    assertThat(failsWithin(20_000)).isFalse();

    relay.machine.getProcess().setPaused(true);

    assertThat(failsWithin(5000)).isTrue();
  }

  @Test
  void extendsTimeoutAfterSlowRoundTrip() {
    startWaiting();
    cluster.runForSeconds(1);
    cluster.simulator.getNetwork().setLatency(Duration.ofMillis(200), Duration.ofMillis(201));
    assertThat(failsWithin(3000)).isFalse();

    cluster.simulator.getNetwork().setLatency(Duration.ofMillis(400), Duration.ofMillis(401));

    assertThat(failsWithin(15_000)).isFalse();
  }

  @Test
  void forgetsFailureAfterFiveSeconds() {
    monitor.recordResult(relay.getBrokerId(), /* isAnswered= */ false);

    cluster.runForSeconds(4);
    assertThat(monitor.hasFailed(relay.getBrokerId())).isTrue();
    assertThat(monitor.hasFailed(relay.getBrokerId() + 1)).isFalse();
    cluster.runForSeconds(2);
    assertThat(monitor.hasFailed(relay.getBrokerId())).isFalse();
  }

  private void startWaiting() {
    Member member = requireNonNull(relay.membership.findMember(relay.getBrokerId()));
    long startNanos = environment.clock().getNanoTime();
    environment
        .eventLoop()
        .scheduleRepeating(
            Duration.ofMillis(25).toNanos(), () -> monitor.checkRelay(member, startNanos));
  }

  private boolean failsWithin(long timeoutMillis) {
    return cluster.simulator.tryRunUntil(
        () -> monitor.hasFailed(relay.getBrokerId()), Duration.ofMillis(timeoutMillis));
  }
}
