package io.seglog.simulation.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Hello;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.network.ConnectionLimiter;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.PeerAuthenticator;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.simulated.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A caller repeats its requests to a peer that reads nothing, but is not silent. */
final class ExpiredRequestTest {
  private static final RpcMethod<Empty, Empty> PROBE =
      new RpcMethod<>(MessageType.GET_USAGE, Empty.parser(), Empty.parser());
  private static final Endpoint ENDPOINT = new Endpoint(new Address("peer", 9093), 0, 1);
  private static final int REQUEST_BYTES = 1 << 20;

  private final Simulator simulator = new Simulator(1);
  private final RpcNode caller =
      new RpcNode(simulator.createEnvironment("caller"), Hello.getDefaultInstance());

  @Test
  void dropsUnsentRequestsOfExpiredCalls() throws IOException {
    startPeer();
    long peakBytes = 0;

    for (int count = 0; count < 64; count++) {
      RpcChannel channel = sendRequest();
      simulator.runFor(Duration.ofSeconds(1));
      peakBytes = Math.max(peakBytes, channel.getUnsentBytes());
    }

    assertThat(peakBytes).isBetween((long) REQUEST_BYTES, 12L * REQUEST_BYTES);
  }

  @Test
  void keepsChannelWithBacklogOfPendingCalls() throws IOException {
    startPeer();
    RpcChannel channel = sendRequest();
    sendRequest();
    simulator.runFor(Duration.ofMillis(800));
    for (int count = 0; count < 32; count++) {
      sendRequest();
    }

    simulator.runFor(Duration.ofMillis(400));

    assertThat(channel.getUnsentBytes()).isGreaterThan(16L * REQUEST_BYTES);
    assertThat(channel.isOpen()).isTrue();
  }

  private RpcChannel sendRequest() {
    RpcChannel channel = caller.getPooledChannel(ENDPOINT);
    channel.call(
        PROBE,
        Empty.getDefaultInstance(),
        Unpooled.wrappedBuffer(new byte[REQUEST_BYTES]),
        TimeUnit.MILLISECONDS.toNanos(900),
        (_, _) -> {});
    return channel;
  }

  private void startPeer() throws IOException {
    Environment environment = simulator.createEnvironment("peer");
    var node = new RpcNode(environment, Hello.getDefaultInstance());
    node.registerMethod(PROBE, call -> call.getChannel().pauseReading());
    var acceptor =
        new RpcAcceptor(
            environment.eventLoop(),
            "test-cluster",
            List.of(node),
            _ -> PeerAuthenticator.NONE,
            new ConnectionLimiter(Integer.MAX_VALUE, () -> false, environment.metrics()));
    environment.network().listen(ENDPOINT.address(), acceptor::acceptConnection);
  }
}
