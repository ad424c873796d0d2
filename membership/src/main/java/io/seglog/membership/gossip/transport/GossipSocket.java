package io.seglog.membership.gossip.transport;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.GossipDatagram;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.network.DatagramSocket;
import io.seglog.runtime.network.Network;
import io.seglog.runtime.rpc.RefusedBrokers;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The UDP socket of gossip. Counts and discards datagrams that {@link GossipCodec} rejects. */
public final class GossipSocket {
  private static final Logger LOG = LoggerFactory.getLogger(GossipSocket.class);

  private final GossipCodec codec;
  private final Network network;
  private final RefusedBrokers refusedBrokers;
  private final LongAdder sentCount;
  private final LongAdder sentBytes;
  private final LongAdder rejectedCount;
  private @Nullable DatagramSocket socket;

  public GossipSocket(String clusterId, Environment environment, RefusedBrokers refusedBrokers) {
    this.refusedBrokers = refusedBrokers;
    codec = new GossipCodec(clusterId);
    network = environment.network();
    Metrics metrics = environment.metrics();
    sentCount = metrics.registerCounter("gossip_sent_datagrams", "Gossip datagrams sent.");
    sentBytes = metrics.registerCounter("gossip_sent_bytes", "Bytes of gossip datagrams sent.");
    rejectedCount =
        metrics.registerCounter(
            "gossip_rejected_datagrams",
            "Datagrams that were malformed, or from another cluster or an earlier release.");
  }

  public void bindAddress(Address address, BiConsumer<Address, GossipDatagram> receiver)
      throws IOException {
    socket =
        network.bindDatagramSocket(
            address, (source, buffer) -> receiveDatagram(source, buffer, receiver));
  }

  public void sendDatagram(Address destination, GossipDatagram datagram) {
    ByteBuf buffer = codec.encodeDatagram(datagram);
    sentCount.increment();
    sentBytes.add(buffer.readableBytes());
    Objects.requireNonNull(socket).sendDatagram(destination, buffer);
  }

  private void receiveDatagram(
      Address source, ByteBuf buffer, BiConsumer<Address, GossipDatagram> receiver) {
    boolean isFromEarlierRelease = GossipCodec.isFromEarlierRelease(buffer);
    GossipDatagram datagram;
    try {
      datagram = codec.decodeDatagram(buffer);
    } catch (MalformedDataException e) {
      rejectedCount.increment();
      // Logging at powers of two keeps a flood of datagrams out of the log.
      if (Long.bitCount(rejectedCount.sum()) == 1) {
        LOG.warn("discarded a datagram from {}: {}", source, e.getMessage());
      }
      return;
    }
    if (isFromEarlierRelease) {
      rejectedCount.increment();
      refusedBrokers.recordRefusal(datagram.getSender().getIdentity().getBrokerId());
    } else {
      receiver.accept(source, datagram);
    }
  }
}
