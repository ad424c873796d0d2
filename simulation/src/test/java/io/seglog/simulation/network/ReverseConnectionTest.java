package io.seglog.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.ReverseConnectionRequest;
import io.seglog.protocol.message.SaslMessage;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.network.ConnectionLimiter;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.PeerAuthenticator;
import io.seglog.runtime.rpc.ReverseConnector;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.simulated.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The RPC nodes of two brokers. Broker 1 accepts no connection, and has one open to broker 0. */
class ReverseConnectionTest {
  private static final String CLUSTER_ID = "test-cluster";
  private static final int PORT = 9093;
  private static final int SERVICE_COUNT = 9;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final RpcMethod<Empty, Empty> PROBE =
      new RpcMethod<>(MessageType.PROBE_WRITE_PATH, Empty.parser(), Empty.parser());

  private final Simulator simulator = new Simulator(1);
  private final Peer requester = new Peer(0);
  private final Peer unconnectable = new Peer(1);

  @Test
  void runsCallOnceAndAuthenticatesBothBrokers() throws IOException {
    requester.connector.serveRequests(requester.acceptor);
    connectPeers();

    assertThat(callUnconnectableBroker().isSuccess()).isTrue();
    simulator.runFor(Duration.ofMinutes(1));

    assertThat(unconnectable.callerIds).containsExactly(0);
    assertThat(unconnectable.admittedHellos).singleElement().matches(Hello::hasBroker);
    assertThat(requester.admittedHellos).filteredOn(Hello::hasReverseToken).hasSize(1);
  }

  /** The refusal's code would decode as the {@code service} of a client's {@code Hello}. */
  @Test
  void admitsNoPeerIfRequesterRefusesReverseConnection() throws IOException {
    connectPeers();

    assertThat(callUnconnectableBroker().isFailure()).isTrue();

    assertThat(unconnectable.admittedHellos).isEmpty();
    assertThat(unconnectable.callerIds).isEmpty();
  }

  @Test
  void refusesRequestOfClient() throws IOException {
    connectPeers();
    var client = new RpcNode(simulator.createEnvironment("client"), Hello.getDefaultInstance());

    Result<Empty> result =
        simulator.awaitResult(callback ->
            client.call(
                unconnectable.getEndpoint(),
                new RpcMethod<>(
                    MessageType.OPEN_REVERSE_CONNECTION,
                    ReverseConnectionRequest.parser(),
                    Empty.parser()),
                ReverseConnectionRequest.getDefaultInstance(),
                TIMEOUT_NANOS,
                callback));

    assertThat(result.hasErrorCode(ErrorCode.NOT_AUTHORIZED)).isTrue();
  }

  private void connectPeers() throws IOException {
    unconnectable.connector.serveRequests(unconnectable.acceptor);
    requester.startListener();
    unconnectable.startListener();
    simulator.getNetwork().blockListeningPorts("broker-0", "broker-1");
    unconnectable.node.openChannel(requester.getEndpoint());
    simulator.runFor(Duration.ofSeconds(1));
  }

  private Result<Empty> callUnconnectableBroker() {
    return simulator.awaitResult(callback ->
        requester.node.call(
            unconnectable.getEndpoint(),
            PROBE,
            Empty.getDefaultInstance(),
            TIMEOUT_NANOS,
            callback));
  }

  private final class Peer implements PeerAuthenticator {
    final int brokerId;
    final Environment environment;
    final RpcNode node;
    final RpcAcceptor acceptor;
    final ReverseConnector connector;
    final List<Hello> admittedHellos = new ArrayList<>();
    final List<Integer> callerIds = new ArrayList<>();

    Peer(int brokerId) {
      this.brokerId = brokerId;
      environment = simulator.createEnvironment("broker-" + brokerId);
      node =
          new RpcNode(
              environment,
              Hello.newBuilder()
                  .setClusterId(CLUSTER_ID)
                  .setBroker(BrokerIdentity.newBuilder().setBrokerId(brokerId))
                  .build());
      acceptor =
          new RpcAcceptor(
              environment.eventLoop(),
              CLUSTER_ID,
              Collections.nCopies(SERVICE_COUNT, node),
              _ -> this,
              new ConnectionLimiter(Integer.MAX_VALUE, () -> false, environment.metrics()));
      connector = new ReverseConnector(node, id -> id == 1);
      node.setReverseConnector(connector);
      node.registerMethod(
          PROBE,
          call -> {
            callerIds.add(call.getChannel().getPeerHello().getBroker().getBrokerId());
            call.sendResult(Result.DONE);
          });
    }

    @Override
    public Result<SaslMessage> answerSaslMessage(SaslMessage message) {
      return NONE.answerSaslMessage(message);
    }

    @Override
    public Result<Consumer<RpcChannel>> admitPeer(Hello hello) {
      admittedHellos.add(hello);
      return NONE.admitPeer(hello);
    }

    Endpoint getEndpoint() {
      return new Endpoint(new Address("broker-" + brokerId, PORT), 0, brokerId);
    }

    void startListener() throws IOException {
      environment.network().listen(getEndpoint().address(), acceptor::acceptConnection);
    }
  }
}
