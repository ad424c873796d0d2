package io.seglog.runtime.rpc;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.runtime.Address;

/** The control loop or one data loop of a broker. {@code service} is as in {@code Hello}. */
public record Endpoint(Address address, int service) {
  public static Endpoint ofControlLoop(Address address) {
    return new Endpoint(address, 0);
  }

  public static Endpoint ofControlLoop(BrokerInfo broker) {
    return ofControlLoop(getAddress(broker));
  }

  public static Endpoint ofDataLoop(BrokerInfo broker, int loopIndex) {
    return new Endpoint(getAddress(broker), 1 + loopIndex);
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
