package io.seglog.server;

import static java.util.function.UnaryOperator.identity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.ClientConfig;
import io.seglog.protocol.message.StorageIdentity;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.system.FileSystemDisk;
import io.seglog.server.warmup.EmbeddedCluster;
import io.seglog.server.warmup.WarmUp;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WarmUpTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesOnlyItsOwnFilesAndThoseOfAnInterruptedRun(boolean isSecured, @TempDir Path directory)
      throws IOException {
    Path brokerFile = Files.writeString(directory.resolve("identity"), "retained");
    Path foreignFile = Files.writeString(directory.resolve("warm-up"), "retained");
    Path warmUpDirectory = directory.resolve(WarmUp.DIRECTORY_NAME);
    Files.createDirectories(warmUpDirectory.resolve("broker0"));
    Files.writeString(warmUpDirectory.resolve("broker0/identity"), "torn");

    assertThat(WarmUp.runWarmUp(directory, isSecured, Duration.ofMinutes(2))).isTrue();

    assertThat(warmUpDirectory).doesNotExist();
    assertThat(brokerFile).hasContent("retained");
    assertThat(foreignFile).hasContent("retained");
  }

  @Test
  void formatsDataDirectoryAfterInterruptedRun(@TempDir Path directory) throws IOException {
    Files.createDirectory(directory.resolve(WarmUp.DIRECTORY_NAME));
    var identity = StorageIdentity.newBuilder().setBrokerId(1).build();

    try (var disk = new FileSystemDisk(directory)) {
      assertThat(IdentityFile.loadIdentity(disk, identity)).isEqualTo(identity);
    }
  }

  @Test
  void cleansUpAndRestoresLoggingAfterTimeout(@TempDir Path directory) {
    PrintStream log = System.err;

    assertThat(WarmUp.runWarmUp(directory, /* isSecured= */ false, Duration.ofMillis(1))).isFalse();

    assertThat(System.err).isSameAs(log);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void securedClusterRefusesOtherClients(@TempDir Path directory) throws IOException {
    Duration timeout = EmbeddedCluster.DEFAULT_TIMEOUT;
    try (var cluster = new EmbeddedCluster(directory, timeout, /* isSecured= */ true, identity());
        SeglogClient client =
            SeglogClient.connect(ClientConfig.of(cluster.getAddress(0).toString()))) {
      assertThatThrownBy(() -> client.getAdmin().createTopic("events", 1, Map.of()).join())
          .hasMessageContaining("requires TLS and credentials");
      assertThat(Files.getPosixFilePermissions(directory.resolve("security")))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2, 512, rack, r0, true",
    "1, 512, rack, r0, true",
    "1, 505, rack, r0, true",
    "2, 479, rack, r0, false",
    "2, 512, security.dir, secrets, true",
    "2, 512, warmup, false, false",
    "1, 128, warmup, true, true"
  })
  void derivesDefaultFromHeap(
      String coreCount, long heapMib, String key, String value, boolean expected) {
    Settings settings = BrokerConfig.validateSettings(Map.of("cores", coreCount, key, value));

    assertThat(BrokerConfig.isWarmUpEnabled(settings, heapMib << 20)).isEqualTo(expected);
  }
}
