package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.seglog.cli.launcher.Ports;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.PingResponse;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.network.ConnectionLimiter;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.system.SystemHost;
import io.seglog.runtime.tls.Certificates;
import io.seglog.runtime.tls.TlsIdentity;
import io.seglog.security.BrokerSecurity;
import io.seglog.security.TopicNameCache;
import io.seglog.server.listener.NativeAuthenticator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connects two secured nodes that have separate authorities, and that trust both. */
class PeerSessionTest {
  private final SystemHost host = new SystemHost(Throwable::printStackTrace);
  private final Address address = new Address(Ports.HOST, Ports.findFreeBasePort(1));
  private final ConnectionLimiter limiter = new ConnectionLimiter(1, () -> false, new Metrics());
  private SecurityFiles callerFiles;
  private SecurityFiles serverFiles;
  private String callerAuthority;
  private Environment caller;

  @BeforeEach
  void createFiles(@TempDir Path callerDirectory, @TempDir Path serverDirectory)
      throws IOException {
    callerFiles = new SecurityFiles(callerDirectory).createDirectory();
    serverFiles = new SecurityFiles(serverDirectory).createDirectory();
    callerAuthority = Files.readString(callerFiles.getFile("ca.pem"));
    callerFiles.appendLines("ca.pem", Files.readString(serverFiles.getFile("ca.pem")));
    serverFiles.appendLines("ca.pem", callerAuthority);
  }

  @AfterEach
  void stopNodes() {
    host.close();
  }

  @Test
  void closesOutgoingConnectionWhenItsAuthorityIsRemoved() throws IOException {
    var callReceived = new CompletableFuture<Boolean>();
    startNodes(_ -> callReceived.complete(true));
    CompletableFuture<Result<Empty>> result =
        sendRequest(
            ClientMethods.READ_SEGMENT,
            ReadSegmentRequest.getDefaultInstance(),
            Hello.newBuilder()
                .setClusterId("test")
                .setBroker(BrokerIdentity.getDefaultInstance())
                .build());
    assertThat(callReceived).succeedsWithin(TestCluster.TIMEOUT);

    Files.move(
        Files.writeString(callerFiles.root().resolve("next.pem"), callerAuthority),
        callerFiles.getFile("ca.pem"),
        StandardCopyOption.ATOMIC_MOVE);

    assertThat(result)
        .succeedsWithin(Duration.ofSeconds(30))
        .matches(outcome -> outcome.hasErrorCode(ErrorCode.OUTCOME_UNKNOWN));
  }

  @Test
  void doesNotCountRefusedConnectionsInTheQuota() throws IOException {
    serverFiles.appendLines("users.conf", "single certificate");
    serverFiles.appendLines("access.conf", "quota single connections=2");
    Path certificate = callerFiles.issueCertificate("client", "single");
    startNodes(_ -> {});
    var context =
        Certificates.createClientContext(
            Certificates.readCertificates(callerFiles.getFile("ca.pem")),
            TlsIdentity.readFrom(certificate));
    Environment plain = host.createEnvironment("client");
    caller =
        new Environment(
            plain.eventLoop(),
            plain.clock(),
            plain.random(),
            plain.network().withTls(() -> context),
            plain.allocator(),
            plain.metrics());
    assertThat(limiter.admitClient()).isNull();
    for (int count = 0; count < 3; count++) {
      assertThat(sendPing(Hello.getDefaultInstance()).join().getFailure().getCode())
          .isEqualTo(ErrorCode.OVERLOADED);
    }
    limiter.releaseClient();

    assertThat(sendPing(Hello.getDefaultInstance()).join()).matches(Result::isSuccess);
  }

  private void startNodes(Consumer<RpcCall<ReadSegmentRequest, Empty>> readHandler)
      throws IOException {
    Environment plainCaller = host.createEnvironment("caller");
    BrokerSecurity callerSecurity = readSecurity(callerFiles, plainCaller);
    caller = callerSecurity.secureEnvironment(plainCaller);
    caller
        .eventLoop()
        .execute(() -> callerSecurity.watchFiles(plainCaller.eventLoop(), Runnable::run));

    Environment plainServer = host.createEnvironment("server");
    BrokerSecurity security = readSecurity(serverFiles, plainServer);
    Environment server = security.secureEnvironment(plainServer);
    CompletableFuture.runAsync(
            () -> {
              var node = new RpcNode(server, Hello.getDefaultInstance());
              node.registerMethod(ClientMethods.READ_SEGMENT, readHandler);
              var names = List.of(new TopicNameCache((_, _, _) -> {}));
              var acceptor =
                  new RpcAcceptor(
                      server.eventLoop(),
                      "test",
                      List.of(node),
                      connection -> new NativeAuthenticator(security, names, connection),
                      limiter);
              try {
                server.network().listen(address, acceptor::acceptConnection);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            server.eventLoop())
        .join();
  }

  private static BrokerSecurity readSecurity(SecurityFiles files, Environment environment)
      throws IOException {
    return new BrokerSecurity(files.getFile(""), "127.0.0.1", environment.clock(), new Metrics());
  }

  private CompletableFuture<Result<PingResponse>> sendPing(Hello hello) {
    return sendRequest(ClientMethods.PING, Empty.getDefaultInstance(), hello);
  }

  /** Opens a new connection. */
  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<Result<R>> sendRequest(
      RpcMethod<Q, R> method, Q request, Hello hello) {
    var result = new CompletableFuture<Result<R>>();
    caller
        .eventLoop()
        .execute(() ->
            new RpcNode(caller, hello)
                .call(
                    new Endpoint(address, 0),
                    method,
                    request,
                    TestCluster.TIMEOUT.toNanos(),
                    result::complete));
    return result;
  }
}
