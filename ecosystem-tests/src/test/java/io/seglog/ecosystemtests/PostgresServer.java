package io.seglog.ecosystemtests;

import io.seglog.systemtests.CommandResult;
import io.seglog.systemtests.Programs;
import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** A PostgreSQL server of Debian's package on a loopback port, with logical decoding. */
final class PostgresServer {
  private final int port;
  private final Path binaryDirectory;

  PostgresServer(ExternalPrograms programs, Path directory, int port) throws IOException {
    this.port = port;
    try (Stream<Path> versions = Files.list(Path.of("/usr/lib/postgresql"))) {
      binaryDirectory =
          versions
              .map(version -> version.resolve("bin"))
              .filter(path -> Files.exists(path.resolve("postgres")))
              .findFirst()
              .orElseThrow();
    }
    if (isRoot()) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("postgres"));
    }
    Programs.runProgram(
            createCommand(
                "initdb", "--auth=trust", "--username=postgres", "--no-sync", directory.toString()),
            "")
        .requireSuccess();
    programs.startProgram(
        "postgres",
        createCommand(
            "postgres",
            "-D",
            directory.toString(),
            "-h",
            "127.0.0.1",
            "-p",
            String.valueOf(port),
            "-k",
            "",
            "--wal_level=logical",
            "--shared_memory_type=mmap",
            "--dynamic_shared_memory_type=mmap"));
    TestCluster.waitUntil("PostgreSQL answers", () -> runClient("SELECT 1").exitStatus() == 0);
  }

  /** Returns one line per row, with the columns separated by {@code |}. */
  String executeSql(String sql) {
    return runClient(sql).requireSuccess();
  }

  private CommandResult runClient(String sql) {
    return Programs.runProgram(
        createCommand(
            "psql",
            "-XAtq",
            "-v",
            "ON_ERROR_STOP=1",
            "-h",
            "127.0.0.1",
            "-p",
            String.valueOf(port),
            "-U",
            "postgres"),
        sql);
  }

  /** The server refuses to run as root, so root runs it as the package's user. */
  private ProcessBuilder createCommand(String program, String... arguments) {
    var command =
        new ArrayList<>(
            isRoot()
                ? List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups")
                : List.<String>of());
    command.add(binaryDirectory.resolve(program).toString());
    Collections.addAll(command, arguments);
    return new ProcessBuilder(command).directory(binaryDirectory.toFile());
  }

  private static boolean isRoot() {
    return System.getProperty("user.name").equals("root");
  }
}
