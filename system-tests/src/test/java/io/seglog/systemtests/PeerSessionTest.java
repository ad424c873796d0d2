package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnknownFieldSet;
import io.seglog.cli.launcher.Ports;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.AccessVersion;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.PingResponse;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.memory.MemoryTree;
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
import io.seglog.security.policy.StoredPolicy;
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
  private final MemoryBudget requestMemory = new MemoryBudget(100_000);
  private ConnectionLimiter limiter = new ConnectionLimiter(1, () -> false, new Metrics());
  private SecurityFiles callerFiles;
  private SecurityFiles serverFiles;
  private String callerAuthority;
  private Environment caller;
  private StoredPolicy serverPolicy;
  private boolean loadsPolicy = true;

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
    useClientCertificate(certificate);
    assertThat(limiter.admitClient()).isNull();
    for (int count = 0; count < 3; count++) {
      assertThat(sendPing(Hello.getDefaultInstance()).join().getFailure().getCode())
          .isEqualTo(ErrorCode.OVERLOADED);
    }
    limiter.releaseClient();

    assertThat(sendPing(Hello.getDefaultInstance()).join()).matches(Result::isSuccess);
  }

  @Test
  void admitsOnlyAdministratorsUntilTheStoredPolicyIsLoaded() throws IOException {
    loadsPolicy = false;
    serverFiles.appendLines("access.conf", "allow first alter cluster");
    Path userCertificate = startWithTwoPrincipals();
    assertThat(sendPing(Hello.getDefaultInstance()).join()).matches(Result::isSuccess);
    useClientCertificate(userCertificate);
    assertThat(sendPing(Hello.getDefaultInstance()).join())
        .matches(result -> result.hasErrorCode(ErrorCode.OVERLOADED));

    loadEmptyPolicy();

    assertThat(sendPing(Hello.getDefaultInstance()).join()).matches(Result::isSuccess);
  }

  @Test
  void admitsAnotherPrincipalAfterOneHasOpenedAllConnections() throws IOException {
    Path otherCertificate = startWithTwoPrincipals();
    while (sendPing(Hello.getDefaultInstance()).join().isSuccess()) {}

    useClientCertificate(otherCertificate);

    assertThat(sendPing(Hello.getDefaultInstance()).join()).matches(Result::isSuccess);
  }

  @Test
  void admitsRequestOfAnotherPrincipalAfterOneHasReservedAllMemory() throws IOException {
    Path otherCertificate = startWithTwoPrincipals();
    var request = ReadSegmentRequest.newBuilder().setUnknownFields(createPadding(5000)).build();
    // An admitted read waits for its topic's name, so only a refused one completes.
    var refusal = new CompletableFuture<Result<Empty>>();
    for (int count = 0; count < 12; count++) {
      var _ =
          sendRequest(ClientMethods.READ_SEGMENT, request, Hello.getDefaultInstance())
              .thenAccept(refusal::complete);
    }
    assertThat(refusal)
        .succeedsWithin(Duration.ofSeconds(30))
        .matches(result -> result.hasErrorCode(ErrorCode.OVERLOADED));

    useClientCertificate(otherCertificate);

    Empty ping = Empty.newBuilder().setUnknownFields(createPadding(6000)).build();
    assertThat(sendRequest(ClientMethods.PING, ping, Hello.getDefaultInstance()).join())
        .matches(Result::isSuccess);
  }

  private static UnknownFieldSet createPadding(int sizeBytes) {
    var field =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFrom(new byte[sizeBytes]))
            .build();
    return UnknownFieldSet.newBuilder().addField(1000, field).build();
  }

  private void loadEmptyPolicy() {
    serverPolicy.applyDocuments(AccessVersion.getDefaultInstance(), List.of());
  }

  /** Calls as one principal, and returns the certificate of the other. */
  private Path startWithTwoPrincipals() throws IOException {
    limiter = new ConnectionLimiter(32, () -> false, new Metrics());
    serverFiles.appendLines("users.conf", "first certificate\nsecond certificate");
    startNodes(_ -> {});
    useClientCertificate(callerFiles.issueCertificate("client", "first"));
    return callerFiles.issueCertificate("client", "second");
  }

  private void useClientCertificate(Path certificate) throws IOException {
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
            plain.metrics(),
            plain.memory());
  }

  private void startNodes(Consumer<RpcCall<ReadSegmentRequest, Empty>> readHandler)
      throws IOException {
    Environment plainCaller = host.createEnvironment("caller");
    BrokerSecurity callerSecurity = readSecurity(callerFiles, plainCaller);
    caller = callerSecurity.secureEnvironment(plainCaller);
    caller.eventLoop().execute(() -> callerSecurity.startPolling(plainCaller.eventLoop()));

    Environment plainServer = host.createEnvironment("server");
    BrokerSecurity security = readSecurity(serverFiles, plainServer);
    security.setConnectionLimiter(limiter);
    serverPolicy = security.getStoredPolicy();
    if (loadsPolicy) {
      loadEmptyPolicy();
    }
    Environment server = security.secureEnvironment(plainServer);
    CompletableFuture.runAsync(
            () -> {
              var node = new RpcNode(server, Hello.getDefaultInstance());
              node.setRequestMemory(requestMemory);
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
    return new BrokerSecurity(
        new Settings(files.getBrokerSettings()),
        "127.0.0.1",
        environment.clock(),
        new Metrics(),
        new MemoryTree(new Metrics()),
        _ -> Runnable::run);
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
