package io.seglog.runtime.rpc;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.runtime.Address;

/**
 * The control loop or one data loop of a broker.
 *
 * @param service as in {@code Hello}
 * @param brokerId the only broker that accepts another broker's connection to this endpoint,
 *     because {@code address} may have passed to a different one
 */
public record Endpoint(Address address, int service, int brokerId) {
  static final int ANY_BROKER = -1;

  /** Creates the endpoint of whichever broker listens on {@code address}. */
  public Endpoint(Address address, int service) {
    this(address, service, ANY_BROKER);
  }

  public static Endpoint ofControlLoop(Address address) {
    return new Endpoint(address, 0);
  }

  public static Endpoint ofControlLoop(BrokerInfo broker) {
    return new Endpoint(getAddress(broker), 0, broker.getBrokerId());
  }

  public static Endpoint ofDataLoop(BrokerInfo broker, int loopIndex) {
    return new Endpoint(getAddress(broker), 1 + loopIndex, broker.getBrokerId());
  }

  public static Endpoint ofRange(BrokerInfo broker, RangeId rangeId) {
    return ofDataLoop(broker, rangeId.getLoopIndex(broker.getDataLoopCount()));
  }

  private static Address getAddress(BrokerInfo broker) {
    return new Address(broker.getHost(), broker.getPort());
  }

  @Override
  public String toString() {
    return address + "#" + service;
  }
}
