package io.seglog.systemtests.kafka;

import io.seglog.systemtests.Programs;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the programs in {@code src/test/clients}. */
final class ClientScripts {
  private ClientScripts() {}

  /** Returns the standard output of a script that must succeed. */
  static CompletableFuture<String> startScript(
      String script, String input, List<String> arguments) {
    var builder =
        new ProcessBuilder(
            script.endsWith(".py") ? "/usr/bin/python3" : "node",
            Programs.HOME.resolve("system-tests/src/test/clients").resolve(script).toString());
    builder.command().addAll(arguments);
    builder.environment().put("NODE_PATH", Programs.HOME.resolve(".tools/node_modules").toString());
    return CompletableFuture.supplyAsync(
        () -> Programs.runProgram(builder, input).requireSuccess(), Thread::startVirtualThread);
  }

  static List<String> runLibrdkafkaScenario(String... arguments) {
    return startScript("librdkafka_scenarios.py", "", List.of(arguments)).join().lines().toList();
  }
}
