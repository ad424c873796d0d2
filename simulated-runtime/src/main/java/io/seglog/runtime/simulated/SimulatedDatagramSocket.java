package io.seglog.runtime.simulated;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.seglog.runtime.Address;
import io.seglog.runtime.network.DatagramSocket;
import java.util.function.BiConsumer;

/** A UDP socket with a bounded receive buffer, which fills while its process is paused. */
final class SimulatedDatagramSocket implements DatagramSocket {
  private static final int MAX_BUFFERED_DATAGRAM_COUNT = 256;

  private final SimulatedEventLoop eventLoop;
  private final SimulatedNetwork network;
  private final int port;
  private final BiConsumer<Address, ByteBuf> receiver;
  private int bufferedDatagramCount;
  private boolean closed;

  SimulatedDatagramSocket(
      SimulatedEventLoop eventLoop, int port, BiConsumer<Address, ByteBuf> receiver) {
    this.eventLoop = eventLoop;
    this.port = port;
    this.receiver = receiver;
    network = eventLoop.simulator.getNetwork();
  }

  @Override
  public void sendDatagram(Address destination, ByteBuf datagram) {
    if (!closed && eventLoop.process.isAlive()) {
      eventLoop.chargeCpu(SimulatedCpu.SOCKET_CALL_NANOS);
      network.sendDatagram(
          eventLoop.process.getMachine(), port, destination, ByteBufUtil.getBytes(datagram));
    }
    datagram.release();
  }

  @Override
  public void close() {
    closed = true;
    eventLoop.process.getSockets().datagramSocketsByPort().remove(port, this);
  }

  void receiveDatagram(Address sender, byte[] payload) {
    if (bufferedDatagramCount == MAX_BUFFERED_DATAGRAM_COUNT) {
      return;
    }
    bufferedDatagramCount++;
    eventLoop.addNetworkEvent(() -> {
      bufferedDatagramCount--;
      if (!closed) {
        eventLoop.chargeCpu(
            SimulatedCpu.SOCKET_CALL_NANOS + SimulatedCpu.BYTE_NANOS * payload.length);
        network.deliverMessage(payload, datagram -> receiver.accept(sender, datagram));
      }
    });
  }
}
