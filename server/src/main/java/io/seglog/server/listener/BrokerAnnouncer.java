package io.seglog.server.listener;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.runtime.rpc.RpcChannel;
import java.util.HashMap;
import java.util.Map;

/** Sends a client the address of each broker that a route names, once per connection. */
final class BrokerAnnouncer {
  private final Membership membership;
  private final RpcChannel channel;
  private final Map<Integer, BrokerInfo> announcedBrokers = new HashMap<>();

  BrokerAnnouncer(Membership membership, RpcChannel channel) {
    this.membership = membership;
    this.channel = channel;
  }

  /** Call this before the frame that holds {@code route} is sent. */
  void announceBrokers(Route route) {
    announceBroker(route.getLeaderId());
    route.getFollowerIdsList().forEach(this::announceBroker);
  }

  void announceBrokers(Failure failure) {
    if (failure.hasRoute()) {
      announceBrokers(failure.getRoute());
    } else if (failure.getCode() == ErrorCode.NOT_LEADER) {
      // The client may have selected this loop by the data_loop_count of a replaced broker. An
      // earlier announcement does not suffice, because a lagging broker's lookup can overwrite it.
      channel.sendMessage(MessageType.BROKER_INFO, membership.getLocalMember().info());
    }
  }

  private void announceBroker(int brokerId) {
    Member member = membership.findMember(brokerId);
    if (member != null && !member.info().equals(announcedBrokers.put(brokerId, member.info()))) {
      channel.sendMessage(MessageType.BROKER_INFO, member.info());
    }
  }
}
