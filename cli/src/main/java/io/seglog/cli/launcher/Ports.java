package io.seglog.cli.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Assigns and probes the loopback ports of local brokers. */
public final class Ports {
  public static final String HOST = "127.0.0.1";
  private static final int PORTS_PER_BROKER = 3;
  private static final int MAX_PORT = 65535;
  private static final int RANDOM_PORT_COUNT = 10_000;
  private static final int LAST_RANDOM_PORT = 32_000;
  private static final int FIRST_UNPRIVILEGED_PORT = 1024;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int MAX_ATTEMPT_COUNT = 100;

  private Ports() {}

  /**
   * Returns a base port at which the ports of {@code brokerCount} brokers are free. No other call
   * by this user returns them until this process exits, even while their brokers are down.
   */
  public static int findFreeBasePort(int brokerCount) {
    int portCount = brokerCount * PORTS_PER_BROKER;
    int firstPort = findLastRandomPort() - RANDOM_PORT_COUNT;
    int candidateCount = RANDOM_PORT_COUNT - portCount;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && candidateCount > 0; attempt++) {
      int basePort = firstPort + ThreadLocalRandom.current().nextInt(candidateCount);
      if (findUsedPort(basePort, portCount).isEmpty()
          && PortReservations.tryReserve(basePort, portCount)) {
        return basePort;
      }
    }
    throw new LauncherException(
        "found no %d consecutive free ports; choose them with --base-port".formatted(portCount));
  }

  public static int getNativePort(ClusterOptions options, int brokerId) {
    return getFirstPort(options, brokerId) + 1;
  }

  /** Returns the broker's Kafka port, which its native and HTTP ports follow. */
  public static int getFirstPort(ClusterOptions options, int brokerId) {
    return options.basePort() + options.getLocalIndex(brokerId) * PORTS_PER_BROKER;
  }

  static void requireFreePorts(ClusterOptions options, int brokerId) {
    int firstPort = getFirstPort(options, brokerId);
    if (firstPort + PORTS_PER_BROKER - 1 > MAX_PORT) {
      throw new LauncherException(
          "broker %d needs a port above %d; use a lower --base-port".formatted(brokerId, MAX_PORT));
    }
    OptionalInt usedPort = findUsedPort(firstPort, PORTS_PER_BROKER);
    if (usedPort.isPresent()) {
      throw new LauncherException(
          "port %d of broker %d is in use; stop the process that uses it, or choose other ports with --base-port"
              .formatted(usedPort.getAsInt(), brokerId));
    }
  }

  /**
   * Stays below the ephemeral range, in which a connection could take a restarting broker's port.
   */
  private static int findLastRandomPort() {
    try (var scanner = new Scanner(EPHEMERAL_RANGE_FILE, UTF_8)) {
      int firstEphemeralPort = scanner.nextInt();
      return firstEphemeralPort < FIRST_UNPRIVILEGED_PORT + RANDOM_PORT_COUNT
          ? LAST_RANDOM_PORT
          : Math.min(firstEphemeralPort, LAST_RANDOM_PORT);
    } catch (IOException e) {
      return LAST_RANDOM_PORT;
    }
  }

  private static OptionalInt findUsedPort(int firstPort, int portCount) {
    return IntStream.range(firstPort, firstPort + portCount)
        .filter(port -> !isPortFree(port))
        .findFirst();
  }

  private static boolean isPortFree(int port) {
    var address = new InetSocketAddress(InetAddress.ofLiteral(HOST), port);
    try (var listener = new ServerSocket();
        var _ = new DatagramSocket(address)) {
      listener.bind(address);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
