package io.seglog.runtime.simulated;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.MalformedDataException;
import io.seglog.runtime.Address;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The links between machines, and their faults. A blocked link drops datagrams and stalls TCP,
 * which resumes at its next retransmission, up to 3.2 s after the link is restored.
 */
public final class SimulatedNetwork {
  private static final long MAX_REORDER_DELAY_NANOS = 500_000_000;

  private record Link(String sourceHost, String destinationHost) {}

  private final Simulator simulator;
  private final RandomGenerator random;
  private final Map<String, SimulatedMachine> machinesByHost = new LinkedHashMap<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Set<Link> firewalledLinks = new HashSet<>();
  private final Map<Link, Integer> maxFrameBytesByLink = new HashMap<>();
  private final Set<String> hostsDroppingSyn = new HashSet<>();
  private final CRC32C checksum = new CRC32C();
  private LatencyRange latency = new LatencyRange(50_000, 300_000);
  private double lossProbability;
  private double duplicationProbability;
  private double reorderProbability;
  private boolean malformedDataExpected;
  private long deliveredMessageCount;

  SimulatedNetwork(Simulator simulator, RandomGenerator random) {
    this.simulator = simulator;
    this.random = random;
  }

  /** Sets the range of the one-way latency, which is 50 to 300 microseconds by default. */
  public void setLatency(Duration minimum, Duration maximum) {
    latency = new LatencyRange(minimum.toNanos(), maximum.toNanos());
  }

  /** Sets the faults of all datagrams. A reordered datagram is delayed by up to 500 ms. */
  public void setDatagramFaults(
      double lossProbability, double duplicationProbability, double reorderProbability) {
    this.lossProbability = lossProbability;
    this.duplicationProbability = duplicationProbability;
    this.reorderProbability = reorderProbability;
  }

  /** Blocks one direction. A new connection needs both directions. */
  public void blockLink(String sourceHost, String destinationHost) {
    blockedLinks.add(new Link(sourceHost, destinationHost));
  }

  public void unblockLink(String sourceHost, String destinationHost) {
    blockedLinks.remove(new Link(sourceHost, destinationHost));
  }

  /**
   * Drops what {@code sourceHost} sends to the listening ports of {@code destinationHost}. The
   * connections that the latter opens still work in both directions.
   */
  public void blockListeningPorts(String sourceHost, String destinationHost) {
    firewalledLinks.add(new Link(sourceHost, destinationHost));
  }

  /** Drops TCP between two hosts in both directions. Datagrams pass. */
  public void blockTcp(String firstHost, String secondHost) {
    limitTcpFrames(firstHost, secondHost, -1);
  }

  /**
   * Stalls each connection between two hosts at its first frame above {@code maxBytes}, as a path
   * does whose MTU is below that of its ends.
   */
  public void limitTcpFrames(String firstHost, String secondHost, int maxBytes) {
    maxFrameBytesByLink.put(new Link(firstHost, secondHost), maxBytes);
    maxFrameBytesByLink.put(new Link(secondHost, firstHost), maxBytes);
  }

  /** Blocks both directions between each host of one side and each other host of the other. */
  public void partitionHosts(Collection<String> firstSide, Collection<String> secondSide) {
    for (String first : firstSide) {
      for (String second : secondSide) {
        if (!first.equals(second)) {
          blockLink(first, second);
          blockLink(second, first);
        }
      }
    }
  }

  /** Partitions {@code hostName} from all machines that exist now. */
  public void isolateHost(String hostName) {
    partitionHosts(List.of(hostName), machinesByHost.keySet());
  }

  /** Sets whether new connections to {@code hostName} time out. Established ones continue. */
  public void setSynDropped(String hostName, boolean dropped) {
    if (dropped) {
      hostsDroppingSyn.add(hostName);
    } else {
      hostsDroppingSyn.remove(hostName);
    }
  }

  /** Unblocks every link. */
  public void healPartitions() {
    blockedLinks.clear();
    firewalledLinks.clear();
    maxFrameBytesByLink.clear();
  }

  /** Resets each connection of a host with {@code probability}. Frames in transit are lost. */
  public void resetConnections(String hostName, double probability) {
    SocketTable sockets = findSockets(hostName);
    if (sockets != null) {
      for (SimulatedConnection connection : List.copyOf(sockets.connections())) {
        if (random.nextDouble() < probability) {
          connection.injectReset();
        }
      }
    }
  }

  /**
   * Lets a {@link MalformedDataException} from a handler close the connection or discard the
   * datagram, as in production. By default, every exception from a handler fails its process.
   */
  public void setMalformedDataExpected(boolean expected) {
    malformedDataExpected = expected;
  }

  /** Returns the count of frames and datagrams that handlers have received. */
  public long getDeliveredMessageCount() {
    return deliveredMessageCount;
  }

  boolean isSynDropped(String hostName) {
    return hostsDroppingSyn.contains(hostName);
  }

  void attachMachine(SimulatedMachine machine) {
    if (machinesByHost.putIfAbsent(machine.getHostName(), machine) != null) {
      throw new IllegalArgumentException("hostName=" + machine + " already exists");
    }
  }

  @Nullable SimulatedMachine findMachine(String hostName) {
    return machinesByHost.get(hostName);
  }

  @Nullable SocketTable findSockets(String hostName) {
    SimulatedMachine machine = findMachine(hostName);
    SimulatedProcess process = machine == null ? null : machine.findProcess();
    return process == null ? null : process.getSockets();
  }

  boolean isReachable(SimulatedMachine source, SimulatedMachine destination) {
    return destination.isPowered()
        && (blockedLinks.isEmpty()
            || !blockedLinks.contains(new Link(source.getHostName(), destination.getHostName())));
  }

  boolean allowsTcpFrame(SimulatedMachine source, SimulatedMachine destination, int frameBytes) {
    return maxFrameBytesByLink.isEmpty()
        || frameBytes
            <= maxFrameBytesByLink.getOrDefault(
                new Link(source.getHostName(), destination.getHostName()), Integer.MAX_VALUE);
  }

  boolean isListeningPortReachable(SimulatedMachine source, SimulatedMachine destination) {
    return isReachable(source, destination)
        && (firewalledLinks.isEmpty()
            || !firewalledLinks.contains(
                new Link(source.getHostName(), destination.getHostName())));
  }

  long drawLatencyNanos(SimulatedMachine source, SimulatedMachine destination) {
    long latencyNanos = latency.drawNanos(random);
    return source.equals(destination)
        ? latencyNanos
        : latencyNanos + source.getNetworkDelayNanos() + destination.getNetworkDelayNanos();
  }

  boolean drawLoss(SimulatedMachine source, SimulatedMachine destination) {
    return !source.equals(destination)
        && (source.getNetworkInterface().drawLoss(random)
            || destination.getNetworkInterface().drawLoss(random));
  }

  void sendDatagram(SimulatedMachine source, int sourcePort, Address address, byte[] payload) {
    SimulatedMachine destination = findMachine(address.host());
    if (destination == null
        || !isListeningPortReachable(source, destination)
        || random.nextDouble() < lossProbability
        || drawLoss(source, destination)) {
      return;
    }
    var sender = new Address(source.getHostName(), sourcePort);
    int copyCount = random.nextDouble() < duplicationProbability ? 2 : 1;
    for (int i = 0; i < copyCount; i++) {
      long delayNanos = drawLatencyNanos(source, destination);
      if (random.nextDouble() < reorderProbability) {
        delayNanos += random.nextLong(MAX_REORDER_DELAY_NANOS);
      }
      byte[] copy = i == 0 ? payload : payload.clone();
      simulator.scheduleNanos(delayNanos, () -> receiveDatagram(sender, address, copy));
    }
  }

  /**
   * Passes a frame or datagram to {@code handler}, and then overwrites it. Returns false if the
   * handler threw an expected {@link MalformedDataException}.
   */
  boolean deliverMessage(byte[] payload, Consumer<ByteBuf> handler) {
    deliveredMessageCount++;
    checksum.update(payload);
    simulator.addToTrace(checksum.getValue());
    ByteBuf buffer = Unpooled.wrappedBuffer(payload);
    try {
      handler.accept(buffer);
      return true;
    } catch (MalformedDataException e) {
      if (!malformedDataExpected) {
        throw e;
      }
      return false;
    } finally {
      buffer.release();
      PoisoningAllocator.poisonBytes(payload);
    }
  }

  private void receiveDatagram(Address sender, Address destination, byte[] payload) {
    SocketTable sockets = findSockets(destination.host());
    SimulatedDatagramSocket socket =
        sockets == null ? null : sockets.datagramSocketsByPort().get(destination.port());
    if (socket != null) {
      socket.receiveDatagram(sender, payload);
    }
  }
}
