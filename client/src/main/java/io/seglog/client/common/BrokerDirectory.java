package io.seglog.client.common;

import io.seglog.protocol.message.BrokerInfo;
import io.seglog.runtime.Address;
import io.seglog.runtime.rpc.Endpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The brokers that a client has learned from responses, and its bootstrap addresses. */
public final class BrokerDirectory {
  private final Map<Integer, BrokerInfo> brokersById = new HashMap<>();
  private final List<Address> addresses;
  private final List<Address> bootstrapAddresses;

  BrokerDirectory(List<Address> bootstrapAddresses) {
    this.bootstrapAddresses = bootstrapAddresses;
    addresses = new ArrayList<>(bootstrapAddresses);
  }

  public void addBroker(BrokerInfo broker) {
    BrokerInfo previous = brokersById.put(broker.getBrokerId(), broker);
    if (broker.equals(previous)) {
      return;
    }
    if (previous != null && !bootstrapAddresses.contains(getAddress(previous))) {
      addresses.remove(getAddress(previous));
    }
    if (!bootstrapAddresses.contains(getAddress(broker))) {
      addresses.add(getAddress(broker));
    }
  }

  public @Nullable BrokerInfo findBroker(int brokerId) {
    return brokersById.get(brokerId);
  }

  /** Returns the ids of the known brokers at {@code address}, which one may have left. */
  List<Integer> listBrokerIds(Address address) {
    return brokersById.values().stream()
        .filter(broker -> getAddress(broker).equals(address))
        .map(BrokerInfo::getBrokerId)
        .toList();
  }

  /** Returns the addresses of the known brokers in {@code datacenter}, or of all if it has none. */
  List<Address> listNearestAddresses(String datacenter) {
    List<BrokerInfo> localBrokers =
        brokersById.values().stream()
            .filter(broker -> broker.getDatacenter().equals(datacenter))
            .toList();
    return (localBrokers.isEmpty() ? brokersById.values() : localBrokers)
        .stream().map(BrokerDirectory::getAddress).toList();
  }

  /** Returns a live view of all addresses, which is never empty. */
  List<Address> getAddresses() {
    return addresses;
  }

  private static Address getAddress(BrokerInfo broker) {
    return Endpoint.ofControlLoop(broker).address();
  }
}
