package io.seglog.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seglog.cli.launcher.LocalBroker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An authority, a security directory and client files, created as docs/operating/security.md
 * describes.
 */
record SecurityFiles(Path root) {
  static final String PASSWORD = "correct horse battery";

  SecurityFiles createDirectory() {
    runCertificateScript("init", root.resolve("security").toString(), "127.0.0.1");
    return this;
  }

  Map<String, String> getBrokerSettings() {
    return Map.of("security.dir", root.resolve("security").toString());
  }

  Path getFile(String name) {
    return root.resolve("security").resolve(name);
  }

  void appendLines(String fileName, String... lines) throws IOException {
    Files.write(getFile(fileName), List.of(lines), StandardOpenOption.APPEND);
  }

  void removeLines(String fileName, String prefix) throws IOException {
    Files.write(
        getFile(fileName),
        Files.readAllLines(getFile(fileName)).stream()
            .filter(line -> !line.startsWith(prefix))
            .toList());
  }

  void addUser(String name, String... accessLines) throws IOException {
    appendLines(
        "users.conf",
        CommandResult.runCommand(PASSWORD.getBytes(UTF_8), "credential", name).requireSuccess());
    appendLines("access.conf", accessLines);
  }

  /** {@code kind} is "client" or "broker", and {@code name} is then a principal or a host. */
  Path issueCertificate(String kind, String name) throws IOException {
    return Files.writeString(
        Files.createTempFile(root, kind, ".pem"), runCertificateScript(kind, name));
  }

  /** Writes a client configuration that trusts this authority. */
  Path writeClientFile(String lines) throws IOException {
    return Files.writeString(
        Files.createTempFile(root, "client", ".properties"), "tls.ca=security/ca.pem\n" + lines);
  }

  Path writePasswordFile(String name, String password) throws IOException {
    return writeClientFile("username=" + name + "\npassword=" + password);
  }

  Map<String, Object> createKafkaConfig(TestCluster cluster, String user) {
    return new HashMap<>(
        Map.of(
            "bootstrap.servers",
            cluster.readState().kafkaBootstrap(),
            "security.protocol",
            "SASL_SSL",
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.location",
            getFile("ca.pem").toString(),
            "sasl.mechanism",
            "SCRAM-SHA-512",
            "sasl.jaas.config",
            "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";"
                .formatted(user, PASSWORD)));
  }

  /** Runs curl, whose output ends with the HTTP status. */
  CommandResult requestPage(LocalBroker broker, String path, Object... options) {
    var builder =
        new ProcessBuilder(
            "curl",
            "-sS",
            "--noproxy",
            "127.0.0.1",
            "-w",
            " status=%{http_code}",
            "--cacert",
            getFile("ca.pem").toString(),
            "https://" + broker.httpAddress() + path);
    Arrays.stream(options).map(String::valueOf).forEach(builder.command()::add);
    return Programs.runProgram(builder, "");
  }

  long readMetric(LocalBroker broker, String name) {
    String prefix = "seglog_" + name + " ";
    return requestPage(broker, "/metrics", "--cert", getFile("admin.pem"))
        .requireSuccess()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(prefix.length())))
        .findFirst()
        .orElseThrow();
  }

  /** The broker that has confirmed a change has it, so equal versions include that change. */
  void waitForPolicyCopies(TestCluster cluster) {
    TestCluster.waitUntil(
        "all brokers have the same access_policy_version",
        () ->
            cluster.readState().brokers().stream()
                    .map(broker -> readMetric(broker, "access_policy_version"))
                    .distinct()
                    .count()
                == 1);
  }

  private String runCertificateScript(String command, String... arguments) {
    var builder =
        new ProcessBuilder(
            Programs.HOME.resolve("bin/seglog-certificates").toString(),
            command,
            root.resolve("authority.pem").toString());
    builder.command().addAll(List.of(arguments));
    return Programs.runProgram(builder, "").requireSuccess();
  }
}
