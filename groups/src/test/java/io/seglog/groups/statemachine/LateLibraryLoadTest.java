package io.seglog.groups.statemachine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A small broker loads Kafka's group library for its first group, perhaps in its graceful stop. */
final class LateLibraryLoadTest {
  @Test
  void loadsLibraryWhileJvmShutsDown() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                StoppingProcess.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).isZero();
    assertThat(output).contains("library loaded").doesNotContain("Shutdown in progress");
  }

  static final class StoppingProcess {
    private StoppingProcess() {}

    public static void main(String[] arguments) {
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(() -> {
                StateMachineFactory.loadLibrary();
                System.out.println("library loaded");
              }));
    }
  }
}
