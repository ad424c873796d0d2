package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.cli.launcher.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses the distribution archive as an operator would: unpacked elsewhere, through its script. */
class DistributionTest {
  @TempDir Path directory;

  private Path home;

  @BeforeEach
  void unpackArchive() throws IOException {
    home = Files.createDirectory(directory.resolve("seglog home"));
    try (var archives =
        Files.newDirectoryStream(Programs.HOME.resolve("distribution/target"), "*.tar.gz")) {
      runScript(home, "tar --strip-components=1 -xzf \"$0\"", archives.iterator().next());
    }
  }

  @Test
  void createsUsableClassArchiveDespiteConcurrentAndInterruptedRuns() {
    String script =
        """
        export SEGLOG_JAVA_OPTIONS=-Xshare:on XDG_CACHE_HOME=$PWD/cache SEGLOG_BOOTSTRAP=127.0.0.1:$0
        for seconds in 0.8 1.0 1.2 1.4 1.6 1.8; do timeout $seconds bin/seglog broker list 2>&1 & done
        wait
        until compgen -G 'cache/seglog/broker-*.jsa' >/dev/null; do bin/seglog broker list --timeout 1s 2>/dev/null; done
        bin/seglog broker list --timeout 10ms 2>/dev/null
        echo "status=$?"
        """;

    assertThat(runScript(home, script, Ports.findFreeBasePort(1))).isEqualTo("status=75\n");
  }

  @Test
  void runsClusterFromPathWithSpace() {
    try {
      runScript(
          home,
          "bin/seglog cluster start --memory-per-broker 512MiB --timeout 2m --base-port \"$0\"",
          Ports.findFreeBasePort(3));
      runScript(
          home,
          "bin/seglog topic create \"$0\" --ranges 1 && seq 3 | bin/seglog produce \"$0\"",
          "numbers");
      assertThat(
              runScript(home, "bin/seglog consume \"$0\" --from-beginning --until-end", "numbers"))
          .isEqualTo("1\n2\n3\n");
      runScript(
          home, "echo 4 | LC_ALL=C bin/seglog produce \"$0\" --header $'h=\\xc3\\xbc'", "numbers");
      assertThat(
              runScript(
                  home,
                  "bin/seglog consume \"$0\" --from-offset 3 --until-end --print-headers",
                  "numbers"))
          .isEqualTo("h=ü\t4\n");
    } finally {
      runScript(home, "bin/seglog cluster stop", "");
    }
  }

  private static String runScript(Path home, String script, Object argument) {
    var builder =
        new ProcessBuilder("bash", "-c", script, argument.toString()).directory(home.toFile());
    builder.environment().put("HOME", home.toString());
    return Programs.runProgram(builder, "").requireSuccess();
  }
}
