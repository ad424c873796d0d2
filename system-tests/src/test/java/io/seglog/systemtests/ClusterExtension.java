package io.seglog.systemtests;

import io.seglog.cli.launcher.ClusterOptions;
import io.seglog.cli.launcher.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A {@link TestCluster} for {@code @RegisterExtension}: shared by a class in a static field, and
 * new for each test in an instance field. A broker that exits by itself fails the test. After a
 * failure the logs are kept, and the test's output names their directory.
 */
public final class ClusterExtension extends TestCluster
    implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
  private boolean shared;

  public ClusterExtension(int brokerCount) {
    this(brokerCount, Map.of());
  }

  public ClusterExtension(int brokerCount, Map<String, String> brokerSettings) {
    super(brokerCount, brokerSettings);
  }

  private ClusterExtension(int brokerCount, ClusterOptions options) {
    super(brokerCount, options);
  }

  /** Returns a cluster with TLS and access rules, whose commands and client act as its admin. */
  public static ClusterExtension createSecured(int brokerCount) {
    return createSecured(brokerCount, /* shardCount= */ 0);
  }

  /** A {@code shardCount} of 0 selects the default. */
  public static ClusterExtension createSecured(int brokerCount, int shardCount) {
    ClusterOptions defaults = ClusterOptions.createDefault(Ports.findFreeBasePort(2 * brokerCount));
    try {
      Path directory = Files.createTempDirectory("seglog-security");
      var cluster =
          new ClusterExtension(
              brokerCount,
              createOptions(
                  shardCount,
                  defaults.rackCount(),
                  defaults.basePort(),
                  new SecurityFiles(directory).createDirectory().getBrokerSettings()));
      try (Stream<Path> paths = Files.walk(directory)) {
        paths.forEach(path -> path.toFile().deleteOnExit());
      }
      return cluster;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void beforeAll(ExtensionContext context) {
    shared = true;
    retainLogsOnFailure(this::startCluster);
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    if (!shared) {
      retainLogsOnFailure(this::startCluster);
    }
  }

  @Override
  public void afterEach(ExtensionContext context) {
    try {
      context.getExecutionException().ifPresent(_ -> retainLogs());
      retainLogsOnFailure(this::requireNoUnexpectedExit);
    } finally {
      if (!shared) {
        close();
      }
    }
  }

  @Override
  public void afterAll(ExtensionContext context) {
    close();
  }

  private void retainLogsOnFailure(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | AssertionError e) {
      retainLogs();
      throw e;
    }
  }
}
