package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.Environment;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.security.BrokerSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Polls real security files in virtual time, so the bound does not depend on the host's speed. */
class SecurityReloadTest {
  @Test
  void appliesChangedFilesWithinAboutOneSecond(@TempDir Path directory) throws IOException {
    SecurityFiles files = new SecurityFiles(directory).createDirectory();
    var simulator = new Simulator(1);
    Environment environment = simulator.createEnvironment("broker");
    var security =
        new BrokerSecurity(
            new Settings(files.getBrokerSettings()),
            "127.0.0.1",
            environment.clock(),
            environment.metrics(),
            environment.memory(),
            _ -> Runnable::run);
    environment.eventLoop().execute(() -> security.startPolling(environment.eventLoop()));
    simulator.runFor(Duration.ofMillis(1));
    assertThat(security.isFileAdministrator("operator")).isFalse();

    files.addUser("operator", "allow operator alter cluster");
    simulator.runFor(Duration.ofMillis(1200));

    assertThat(security.isFileAdministrator("operator")).isTrue();
  }
}
