package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.runtime.config.Settings;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.system.SystemHost;
import io.seglog.security.BrokerSecurity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker loads only a key with which its listeners can complete a handshake. */
class BrokerKeyTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"rsa:2048", "ec -pkeyopt ec_paramgen_curve:P-384"})
  void acceptsUsableKey(String keyType) {
    assertThatCode(() -> loadKey(keyType)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ed25519", "ec -pkeyopt ec_paramgen_curve:P-521"})
  void refusesKeyThatFailsHandshakes(String keyType) {
    assertThatThrownBy(() -> loadKey(keyType))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("broker.pem", "P-256");
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.2", "::1", "broker-3.example"})
  void refusesCertificateWithoutAdvertisedHost(String advertisedHost) {
    assertThatThrownBy(
            () -> loadFiles(new SecurityFiles(directory).createDirectory(), advertisedHost))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("broker.pem", "advertised.host=" + advertisedHost);
  }

  private void loadKey(String keyType) throws IOException {
    SecurityFiles files = new SecurityFiles(directory).createDirectory();
    String command =
        "openssl req -x509 -config /dev/null -nodes -keyout - -subj /CN=broker -CA authority.pem"
            + " -addext subjectAltName=IP:127.0.0.1"
            + " -addext extendedKeyUsage=serverAuth,clientAuth -newkey "
            + keyType;
    Files.writeString(
        files.getFile("broker.pem"),
        Programs.runProgram(
                new ProcessBuilder(command.split(" ", -1)).directory(directory.toFile()), "")
            .requireSuccess());
    loadFiles(files, "127.0.0.1");
  }

  private static void loadFiles(SecurityFiles files, String advertisedHost) throws IOException {
    try (var host = new SystemHost(Throwable::printStackTrace)) {
      var _ =
          new BrokerSecurity(
              new Settings(files.getBrokerSettings()),
              advertisedHost,
              host.createEnvironment("test").clock(),
              new Metrics(),
              new MemoryTree(new Metrics()),
              _ -> Runnable::run);
    }
  }
}
