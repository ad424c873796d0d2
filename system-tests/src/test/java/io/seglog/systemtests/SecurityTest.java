package io.seglog.systemtests;

import static io.seglog.systemtests.SecurityFiles.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.SslContext;
import io.seglog.cli.launcher.LocalBroker;
import io.seglog.cli.launcher.Ports;
import io.seglog.client.SeglogClient;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.DeleteTopic;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.FindOffsetRequest;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.TrimRange;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.system.SystemHost;
import io.seglog.runtime.tls.Certificates;
import io.seglog.runtime.tls.TlsIdentity;
import io.seglog.security.policy.GossipKeys;
import io.seglog.server.BrokerConfig;
import io.seglog.server.BrokerMain;
import io.seglog.server.BrokerSettings;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The native protocol, gossip and HTTP of a secured cluster. */
class SecurityTest extends SecuredClusterTest {
  @Test
  void producesAndConsumesWithPassword() throws IOException {
    Path alice = files.writePasswordFile("alice", PASSWORD);
    runCommand(alice, "topic create alice.events", "").requireSuccess();
    String lines =
        IntStream.range(0, 50_000).mapToObj(index -> index + "\n").collect(Collectors.joining());
    runCommand(alice, "produce alice.events", lines).requireSuccess();
    assertThat(
            runCommand(alice, "consume alice.events --from-beginning --until-end", "")
                .requireSuccess())
        .isEqualTo(lines);
    assertThat(
            runCommand(
                    alice,
                    "consume alice.events --group alice-1 --from-beginning --max-records 1",
                    "")
                .requireSuccess())
        .isEqualTo("0\n");
    assertThat(runCommand(alice, "topic list", "").requireSuccess())
        .contains("alice.events", "visible")
        .doesNotContain("hidden");
    assertThat(runCommand(alice, "group list", "").requireSuccess()).contains("alice-1");
    assertThat(
            runCommand(files.writePasswordFile("limited", PASSWORD), "group list", "")
                .requireSuccess())
        .doesNotContain("alice-1");
    runCommand(alice, "topic delete alice.events", "").requireSuccess();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "produce visible",
        "consume visible --from-beginning --until-end",
        "topic delete visible",
        "topic alter visible --ranges 2",
        "topic describe hidden",
        "topic describe missing",
        "topic create other",
        "group describe other",
        "group delete alice-1",
        "broker decommission 1"
      })
  void refusesCommandWithoutRule(String command) throws IOException {
    runCommand(files.writePasswordFile("alice", PASSWORD), command, "value\n")
        .requireFailure(1, "principal alice lacks the");
  }

  @Test
  void refusesWrongCredentialsWithoutRetrying() throws IOException {
    Path foreignCertificate = foreignFiles.getFile("admin.pem");
    var expectedTextsByFile =
        Map.of(
            files.writePasswordFile("alice", "wrong horse"), "name or password is wrong",
            files.writePasswordFile("nobody", PASSWORD), "name or password is wrong",
            files.writeClientFile("tls.identity=" + foreignCertificate),
                "an authority that it trusts",
            files.writeClientFile("tls.identity=" + files.issueCertificate("client", "alice")),
                "no entry in users.conf",
            foreignFiles.writePasswordFile("alice", PASSWORD), "its certificate is not trusted");
    expectedTextsByFile.forEach((file, text) ->
        runCommand(file, "topic list", "").requireFailure(1, "AUTHENTICATION_FAILED", text));
    String address = cluster.readState().getBroker(0).address();
    CommandResult.runCommand("topic list --bootstrap", address).requireFailure(1, "requires TLS");
    CommandResult.runCommand(
            "topic list --bootstrap",
            address.replace("127.0.0.1", "localhost"),
            "--client-config",
            files.getFile("admin.properties"))
        .requireFailure(1, "No name matching localhost");
  }

  @Test
  void refusesRawRequestsThatSkipTheLookup() throws IOException {
    files.appendLines("users.conf", "stranger certificate");
    Path certificate = files.issueCertificate("client", "stranger");
    Hello client = Hello.getDefaultInstance();
    TestCluster.waitUntil(
        "the user is loaded",
        () ->
            callBroker(certificate, client, 0, ClientMethods.PING, Empty.getDefaultInstance())
                .isSuccess());
    RangeId range =
        TopicId.fromKey(cluster.getAdmin().lookupTopic("hidden").join().getTopicId()).getRangeId(0);
    var read =
        ReadSegmentRequest.newBuilder()
            .setSegment(new SegmentId(range, 1).toKey())
            .setMaxBytes(1000)
            .build();
    var trim =
        Operation.newBuilder().setTrimRange(TrimRange.newBuilder().setRange(range.toKey())).build();
    var delete =
        Operation.newBuilder()
            .setDeleteTopic(DeleteTopic.newBuilder().setTopicId(range.getTopicId().toKey()))
            .build();
    assertThat(
            List.<Result<?>>of(
                callBroker(certificate, client, 1, ClientMethods.READ_SEGMENT, read),
                callBroker(
                    certificate,
                    client,
                    1,
                    ClientMethods.FIND_OFFSET,
                    FindOffsetRequest.newBuilder().setRange(range.toKey()).build()),
                callBroker(certificate, client, 0, ClientMethods.METADATA, trim),
                callBroker(certificate, client, 0, ClientMethods.METADATA, delete),
                callBroker(
                    certificate,
                    client,
                    1,
                    new RpcMethod<>(MessageType.FENCE, Empty.parser(), Empty.parser()),
                    Empty.getDefaultInstance())))
        .allSatisfy(result ->
            assertThat(result.toString()).startsWith("NOT_AUTHORIZED").doesNotContain("hidden"));
  }

  @Test
  void acceptsOnlyTheBrokerCertificateFromAPeerThatClaimsToBeABroker() throws IOException {
    Hello hello =
        Hello.newBuilder()
            .setClusterId(cluster.readState().clusterId())
            .setBroker(BrokerIdentity.newBuilder().setBrokerId(7))
            .build();
    Function<Path, Result<?>> sendPing =
        certificate ->
            callBroker(certificate, hello, 0, ClientMethods.PING, Empty.getDefaultInstance());
    assertThat(sendPing.apply(files.getFile("broker.pem")).isSuccess()).isTrue();
    assertThat(sendPing.apply(files.getFile("admin.pem")).toString())
        .contains("this cluster's brokers");
    assertThat(sendPing.apply(foreignFiles.getFile("broker.pem")).toString())
        .contains("this cluster's brokers");
  }

  @Test
  void refusesBrokerOfAnotherAuthority() throws Exception {
    int port = Ports.findFreeBasePort(1);
    Path config =
        Files.write(
            foreignFiles.root().resolve("broker.properties"),
            List.of(
                "broker.id=9",
                "cluster.id=" + cluster.readState().clusterId(),
                "data.dir=data",
                "security.dir=security",
                "cores=1",
                "seeds=" + cluster.readState().bootstrap(),
                "kafka.port=" + port,
                "port=" + (port + 1),
                "http.port=" + (port + 2)));
    File log = config.resolveSibling("broker.log").toFile();
    Process process =
        createBrokerProcess(config).redirectErrorStream(true).redirectOutput(log).start();
    try {
      TestCluster.waitUntil(
          "the handshake fails",
          () -> Assertions.contentOf(log).contains("its certificate is not trusted"));
      assertThat(cluster.getAdmin().describeCluster().join().getBrokersList()).hasSize(3);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void discardsDatagramOfAnotherCluster() throws IOException {
    LocalBroker broker = cluster.readState().getBroker(1);
    Address address = Address.parse(broker.address());
    ByteBuf datagram =
        GossipKeys.readFrom(foreignFiles.getFile("gossip.keys")).signDatagram(Unpooled.copyInt(1));
    try (var socket = DatagramChannel.open()) {
      socket.send(datagram.nioBuffer(), new InetSocketAddress(address.host(), address.port()));
    }
    TestCluster.waitUntil(
        "the datagram is refused",
        () -> Assertions.contentOf(new File(broker.logFile())).contains("signed with no key"));
  }

  @Test
  void refusesToListenBeyondLoopbackWithoutSecurity(@TempDir Path directory) throws IOException {
    Path config =
        Files.write(
            directory.resolve("broker.properties"),
            List.of(
                "broker.id=0",
                "cluster.id=c",
                "data.dir=data",
                "listen.host=0.0.0.0",
                "advertised.host=127.0.0.1"));
    assertThatThrownBy(() -> BrokerConfig.loadSettings(config))
        .hasMessageContaining("security.allow.unauthenticated=true");
    Files.writeString(config, "security.allow.unauthenticated=true", StandardOpenOption.APPEND);
    assertThat(BrokerConfig.loadSettings(config).getValue(BrokerSettings.LISTEN_HOST))
        .isEqualTo("0.0.0.0");
  }

  @Test
  void authenticatesAndFiltersHttpRequests() {
    LocalBroker broker = cluster.readState().getBroker(0);
    String alice = "alice:" + PASSWORD;
    assertThat(files.requestPage(broker, "/healthz").output()).endsWith("status=200");
    assertThat(files.requestPage(broker, "/").output()).endsWith("status=401");
    assertThat(files.requestPage(broker, "/api/topics", "-u", "alice:wrong horse").output())
        .endsWith("status=401");
    assertThat(files.requestPage(broker, "/", "-H", "Authorization: Basic !").output())
        .endsWith("status=401");
    assertThat(files.requestPage(broker, "/api/topics", "-u", alice).output())
        .contains("visible")
        .doesNotContain("hidden");
    for (String path :
        List.of(
            "/metrics",
            "/api/health",
            "/metrics/usage",
            "/api/usage",
            "/api/topic?name=hidden",
            "/api/segments?name=hidden",
            "/api/group?name=other")) {
      assertThat(files.requestPage(broker, path, "-u", alice).output())
          .as(path)
          .endsWith("status=403");
    }
    for (String name : List.of("admin.pem", "broker.pem")) {
      assertThat(
              files.requestPage(broker, "/metrics", "--cert", foreignFiles.getFile(name)).output())
          .endsWith("status=000");
    }
  }

  @Test
  void showsUsageWithinGrantsAndLetsOnlyAdminChangeQuotasAndDefaults() throws IOException {
    String asAlice = " --client-config " + files.writePasswordFile("alice", PASSWORD);
    cluster.runCommand("topic create alice.usage" + asAlice).requireSuccess();
    cluster.runCommand("produce alice.usage" + asAlice, "x".repeat(100_000)).requireSuccess();
    for (String command :
        List.of(
            "usage",
            "usage --prefix visible",
            "quota set alice. 1GiB",
            "quota remove alice.",
            "shard recover 0 --accept-data-loss",
            "shard resume-cleanup 0",
            "topic defaults --config retention.ms=1")) {
      cluster.runCommand(command + asAlice).requireFailure(1, "NOT_AUTHORIZED");
    }
    assertThat(cluster.runCommand("topic defaults --config segment.ms=7200000").requireSuccess())
        .isEqualTo("segment.ms=7200000\n");
    cluster.runCommand("quota set alice.usage 64KiB").requireSuccess();

    assertThat(cluster.runCommand("usage --prefix alice.u" + asAlice).requireSuccess())
        .containsPattern("Largest:\nNAME .*\nalice.usage +9\\d.\\dKiB ");
    assertThat(cluster.runCommand("quota list --prefix alice." + asAlice).requireSuccess())
        .containsPattern("alice.usage +65536 +100\\d{3} +true");
    TestCluster.waitUntil(
        "the principal has stored bytes and an append rate",
        () -> {
          cluster.runCommand("produce alice.usage" + asAlice, "x");
          return cluster.getAdmin().getUsage("", 10).join().getPrincipalsList().stream()
                  .anyMatch(row ->
                      row.getName().equals("alice")
                          && row.getStoredBytes() > 100_000
                          && row.getAppendBytesPerSecond() > 0)
              && sumMetric("replication_quota_refusals_total") > 0;
        });
    cluster
        .runCommand("produce alice.usage" + asAlice, "x")
        .requireFailure(1, "STORAGE_QUOTA_EXCEEDED");
    long recordCount =
        cluster
            .getAdmin()
            .findOffset(new TopicRange("alice.usage", 0), ClientMethods.LATEST_TIMESTAMP)
            .join()
            .getOffset();
    // The first batch has 100,072 bytes, and each that was appended before the refusal has 69.
    long expectedStoredBytes = 100_072 + 69 * (recordCount - 1);
    LocalBroker broker = cluster.readState().getBroker(0);
    assertThat(
            files
                .requestPage(broker, "/metrics/usage", "--cert", files.getFile("admin.pem"))
                .output())
        .contains(
            "seglog_usage_topic_stored_bytes{topic=\"alice.usage\"} %d.0"
                .formatted(expectedStoredBytes),
            "seglog_storage_quota_limit_bytes{prefix=\"alice.usage\"} 65536.0");
    assertThat(
            files
                .requestPage(broker, "/api/usage?prefix=alice.", "-u", "alice:" + PASSWORD)
                .output())
        .contains("\"exceeded\":true")
        .doesNotContain("hidden");
  }

  @Test
  void appliesRevocationsToOpenConnections() throws IOException {
    try (SeglogClient client = connectClient("revoked")) {
      var consumer = client.createConsumer();
      consumer.assign(new TopicRange("revoked", 0), StartPosition.EARLIEST);
      assertThat(consumer.poll(TestCluster.TIMEOUT)).hasSize(1);

      files.removeLines("access.conf", "allow revoked");
      assertThatThrownBy(() -> consumer.poll(TestCluster.TIMEOUT))
          .hasMessageContaining("NOT_AUTHORIZED");

      files.removeLines("users.conf", "revoked");
      TestCluster.waitUntil(
          "the password is refused",
          () ->
              client
                  .getAdmin()
                  .describeCluster()
                  .handle((_, error) -> String.valueOf(error).contains("AUTHENTICATION_FAILED"))
                  .join());
    }
  }

  @Test
  void keepsRulesWhileTheFileIsInvalid() throws IOException {
    files.appendLines("access.conf", "permit alice");
    waitForMetric("security_invalid_files", 0);
    runCommand(files.writePasswordFile("alice", PASSWORD), "topic describe visible", "")
        .requireSuccess();
    files.removeLines("access.conf", "permit");
    assertThat(Path.of(cluster.readState().getBroker(0).logFile()))
        .content()
        .containsPattern("access.conf, line \\d+: expected");
  }

  @Test
  void servesReplacedCertificateOnEveryListener() throws IOException {
    Files.move(
        files.issueCertificate("broker", "127.0.0.1"),
        files.getFile("broker.pem"),
        StandardCopyOption.ATOMIC_MOVE);
    String lineWithSerialNumber = Files.readAllLines(files.getFile("broker.pem")).get(1);
    LocalBroker broker = cluster.readState().getBroker(0);
    for (String address : List.of(broker.address(), broker.kafkaAddress(), broker.httpAddress())) {
      TestCluster.waitUntil(
          address + " serves the new certificate",
          () ->
              Programs.runProgram(
                      new ProcessBuilder("openssl", "s_client", "-connect", address), "")
                  .output()
                  .contains(lineWithSerialNumber));
    }
  }

  @Test
  void delaysTrafficOverQuotaWithoutLosingIt() throws IOException {
    long refusalCount = sumMetric("security_quota_refusals_total");
    try (SeglogClient client = connectClient("limited")) {
      IntStream.range(0, 20)
          .mapToObj(index -> client.getAdmin().createTopic("limited." + index, 1, Map.of()))
          .toList()
          .forEach(CompletableFuture::join);
    }
    assertThat(sumMetric("security_quota_refusals_total")).isGreaterThan(refusalCount);
    Path limited = files.writePasswordFile("limited", PASSWORD);
    String lines = ("x".repeat(20_000) + "\n").repeat(4);
    runCommand(limited, "produce limited.0", lines).requireSuccess();
    long delayCount = sumMetric("security_quota_delays_total");
    assertThat(delayCount).isPositive();
    assertThat(
            runCommand(limited, "consume limited.0 --from-beginning --until-end", "")
                .requireSuccess())
        .isEqualTo(lines);
    assertThat(sumMetric("security_quota_delays_total")).isGreaterThan(delayCount);
  }

  @Test
  void admitsConnectionOnceAnotherOfThePrincipalHasClosed() throws IOException {
    files.appendLines("access.conf", "quota single connections=1");
    files.appendLines("users.conf", "single certificate");
    Path certificate = files.issueCertificate("client", "single");
    Supplier<Result<?>> sendPing =
        () ->
            callBroker(
                certificate,
                Hello.getDefaultInstance(),
                0,
                ClientMethods.PING,
                Empty.getDefaultInstance());
    TestCluster.waitUntil("the user is loaded", () -> sendPing.get().isSuccess());
    var config =
        ClientConfig.of(cluster.readState().getBroker(0).address())
            .withSecurityFile(files.writeClientFile("tls.identity=" + certificate));
    try (var client = SeglogClient.connect(config)) {
      client.getAdmin().describeCluster().join();
      TestCluster.waitUntil(
          "the quota is loaded", () -> sendPing.get().toString().contains("quota connections=1"));
    }
    TestCluster.waitUntil("the connection is released", () -> sendPing.get().isSuccess());
  }

  private SeglogClient connectClient(String name) throws IOException {
    return SeglogClient.connect(
        cluster.createClientConfig().withSecurityFile(files.writePasswordFile(name, PASSWORD)));
  }

  private static ProcessBuilder createBrokerProcess(Path config) {
    return new ProcessBuilder(
        ProcessHandle.current().info().command().orElseThrow(),
        "-Xmx256m",
        "-cp",
        System.getProperty("java.class.path"),
        BrokerMain.class.getName(),
        config.toString());
  }

  private <Q extends MessageLite, R extends MessageLite> Result<R> callBroker(
      Path certificate, Hello hello, int service, RpcMethod<Q, R> method, Q request) {
    var result = new CompletableFuture<Result<R>>();
    var endpoint = new Endpoint(Address.parse(cluster.readState().getBroker(0).address()), service);
    try (var host = new SystemHost(result::completeExceptionally)) {
      SslContext context =
          Certificates.createClientContext(
              Certificates.readCertificates(files.getFile("ca.pem")),
              TlsIdentity.readFrom(certificate));
      Environment environment = host.createEnvironment("peer");
      environment
          .eventLoop()
          .execute(() ->
              new RpcNode(environment, hello, environment.network().withTls(() -> context)::connect)
                  .call(
                      endpoint, method, request, TestCluster.TIMEOUT.toNanos(), result::complete));
      return result.join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
