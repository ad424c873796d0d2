package io.seglog.runtime.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.FindOffsetRequest;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.RecoverRequest;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.runtime.rpc.RpcNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RpcOverSocketsTest {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(60);

  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final SystemHost host = new SystemHost(fatalErrors::add);
  private final RpcNode control = createBrokerNode("test");
  private final RpcNode data = createBrokerNode("test");
  private final RpcNode client =
      new RpcNode(host.createEnvironment("client"), Hello.getDefaultInstance());
  private Address address;
  private Endpoint dataEndpoint;

  @BeforeEach
  void startServer() throws Exception {
    data.registerMethod(
        ClientMethods.READ_SEGMENT,
        call -> call.sendResponse(Empty.getDefaultInstance(), call.getAttachment()));
    data.registerMethod(ClientMethods.FIND_OFFSET, _ -> {});
    data.registerMethod(ReplicaMethods.RECOVER, call -> call.sendResult(Result.DONE));
    address = findFreeAddress();
    dataEndpoint = new Endpoint(address, 1);
    startListener();
  }

  @AfterEach
  void closeHost() {
    host.close();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void echoesPipelinedFramesOfAllSizesAcrossLoopTransferAndBackpressure() throws Exception {
    var random = new Random(1);
    var payloads = new ArrayList<byte[]>();
    var responses = new ArrayList<CompletableFuture<byte[]>>();
    for (int index = 0; index < 300; index++) {
      byte[] payload = new byte[1 + random.nextInt(1 << random.nextInt(23))];
      random.nextBytes(payload);
      var response = new CompletableFuture<byte[]>();
      payloads.add(payload);
      responses.add(response);
      client
          .getEnvironment()
          .eventLoop()
          .execute(() ->
              client
                  .getPooledChannel(dataEndpoint)
                  .call(
                      ClientMethods.READ_SEGMENT,
                      ReadSegmentRequest.getDefaultInstance(),
                      Unpooled.wrappedBuffer(payload),
                      TIMEOUT_NANOS,
                      (_, attachment) -> response.complete(ByteBufUtil.getBytes(attachment))));
    }
    for (int index = 0; index < payloads.size(); index++) {
      assertThat(responses.get(index).get()).isEqualTo(payloads.get(index));
    }
  }

  @Test
  void servesBrokerRequestsOnlyToBrokersOfTheSameCluster() throws Exception {
    assertThat(callRecover(control, dataEndpoint).isSuccess()).isTrue();
    assertThat(callRecover(client, dataEndpoint).getFailure().getCode())
        .isEqualTo(ErrorCode.NOT_AUTHORIZED);
    assertThat(callRecover(createBrokerNode("other"), dataEndpoint).getFailure().getCode())
        .isEqualTo(ErrorCode.WRONG_CLUSTER);
  }

  @Test
  void reportsRefusedConnection() throws Exception {
    assertThat(callRecover(control, new Endpoint(findFreeAddress(), 0)).getFailure().getCode())
        .isEqualTo(ErrorCode.CONNECTION_REFUSED);
  }

  @Test
  void timesOutUnansweredCall() throws Exception {
    Result<FindOffsetResponse> result =
        awaitCallback(
            client,
            callback ->
                client.call(
                    dataEndpoint,
                    ClientMethods.FIND_OFFSET,
                    FindOffsetRequest.getDefaultInstance(),
                    MILLISECONDS.toNanos(50),
                    callback));
    assertThat(result.getFailure().getCode()).isEqualTo(ErrorCode.TIMEOUT);
  }

  @Test
  void closesOnlyTheConnectionThatAnnouncesAnOversizedFrame() throws Exception {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      socket.getOutputStream().write(new byte[] {0x7f, 0, 0, 0});
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(callRecover(control, dataEndpoint).isSuccess()).isTrue();
  }

  @Test
  void namesTheAddressThatIsInUse() {
    assertThatThrownBy(this::startListener)
        .cause()
        .hasMessageContaining("cannot listen on TCP address " + address);
  }

  private RpcNode createBrokerNode(String clusterId) {
    return new RpcNode(
        host.createEnvironment("broker"),
        Hello.newBuilder()
            .setClusterId(clusterId)
            .setBroker(BrokerIdentity.newBuilder().setBrokerId(1))
            .build());
  }

  private void startListener() throws Exception {
    Environment environment = control.getEnvironment();
    var acceptor = new RpcAcceptor(environment.eventLoop(), "test", List.of(control, data));
    var task =
        new FutureTask<>(() -> environment.network().listen(address, acceptor::acceptConnection));
    environment.eventLoop().execute(task);
    task.get();
  }

  private static Result<Empty> callRecover(RpcNode caller, Endpoint endpoint) throws Exception {
    return awaitCallback(
        caller,
        callback ->
            caller.call(
                endpoint,
                ReplicaMethods.RECOVER,
                RecoverRequest.getDefaultInstance(),
                TIMEOUT_NANOS,
                callback));
  }

  private static <T> T awaitCallback(RpcNode node, Consumer<Consumer<T>> action) throws Exception {
    var future = new CompletableFuture<T>();
    node.getEnvironment().eventLoop().execute(() -> action.accept(future::complete));
    return future.get();
  }

  static Address findFreeAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
    }
  }
}
