package io.seglog.ecosystemtests;

import io.seglog.systemtests.Programs;
import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A script of {@code programs/limitations}, which runs one step per line of its input. */
final class SteppedClient implements AutoCloseable {
  enum Library {
    LIBRDKAFKA("/usr/bin/python3", "librdkafka_steps.py"),
    KAFKA_PYTHON(Programs.HOME + "/.tools/python-clients/bin/python", "kafka_python_steps.py"),
    KAFKAJS("node", "kafkajs_steps.cjs");

    private final String interpreter;
    private final String script;

    Library(String interpreter, String script) {
      this.interpreter = interpreter;
      this.script = script;
    }
  }

  private final Process process;

  SteppedClient(Library library, String scenario, String bootstrap, String topic)
      throws IOException {
    Path script = ExternalPrograms.DIRECTORY.resolve("limitations").resolve(library.script);
    var builder =
        new ProcessBuilder(library.interpreter, script.toString(), scenario, bootstrap, topic);
    builder.environment().put("PYTHONUNBUFFERED", "1");
    builder.environment().put("NODE_PATH", Programs.HOME + "/.tools/node_modules");
    process =
        builder
            .redirectError(Redirect.appendTo(ExternalPrograms.getLogFile("clients").toFile()))
            .start();
  }

  void startStep(String input) throws IOException {
    process.outputWriter().append(input).append('\n').flush();
  }

  String runStep(String input) throws IOException {
    startStep(input);
    return readResult();
  }

  String readResult() {
    return startReadingResult().join();
  }

  CompletableFuture<String> startReadingResult() {
    return CompletableFuture.supplyAsync(
            () -> {
              try {
                return process.inputReader().readLine();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            Thread::startVirtualThread)
        .orTimeout(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
