package io.seglog.cli.launcher;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Assigns and probes the loopback ports of local brokers. */
public final class Ports {
  public static final String HOST = "127.0.0.1";
  private static final int PORTS_PER_BROKER = 3;
  private static final int MAX_PORT = 65535;
  // Below Linux's ephemeral range, in which an outgoing connection could take the port of a broker
  // that is restarting.
  private static final int FIRST_RANDOM_PORT = 22000;
  private static final int LAST_RANDOM_PORT = 32000;
  private static final int MAX_ATTEMPT_COUNT = 100;

  private Ports() {}

  /** Returns a base port at which the ports of {@code brokerCount} brokers are free. */
  public static int findFreeBasePort(int brokerCount) {
    int portCount = brokerCount * PORTS_PER_BROKER;
    int candidateCount = LAST_RANDOM_PORT - FIRST_RANDOM_PORT - portCount;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && candidateCount > 0; attempt++) {
      int basePort = FIRST_RANDOM_PORT + ThreadLocalRandom.current().nextInt(candidateCount);
      if (findUsedPort(basePort, portCount).isEmpty()) {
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
