package io.seglog.kafka.connection;

import io.seglog.membership.Member;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.KafkaEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The listeners of one name on all brokers. Their clients learn only their addresses. */
public record ClientNetwork(String listenerName) {
  /** The listeners on {@code kafka.port}, which every broker has. */
  public static final ClientNetwork DEFAULT = new ClientNetwork("");

  /** Returns {@code broker} with this network's host and Kafka port, or null if it has none. */
  public @Nullable BrokerInfo findBrokerInfo(BrokerInfo broker) {
    if (listenerName.isEmpty()) {
      return broker;
    }
    KafkaEndpoint endpoint = findEndpoint(broker);
    return endpoint == null
        ? null
        : broker.toBuilder().setHost(endpoint.getHost()).setKafkaPort(endpoint.getPort()).build();
  }

  /** Returns those of {@code members} that have this listener. */
  public List<Member> filterMembers(List<Member> members) {
    return listenerName.isEmpty() ? members : members.stream().filter(this::hasListener).toList();
  }

  public boolean hasListener(Member member) {
    return listenerName.isEmpty() || findEndpoint(member.info()) != null;
  }

  private @Nullable KafkaEndpoint findEndpoint(BrokerInfo broker) {
    for (KafkaEndpoint endpoint : broker.getKafkaEndpointsList()) {
      if (endpoint.getListenerName().equals(listenerName)) {
        return endpoint;
      }
    }
    return null;
  }
}
