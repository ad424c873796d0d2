package io.seglog.kafka.group;

import io.seglog.kafka.connection.KafkaCall;
import java.util.Map;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.SyncGroupRequest;

/**
 * The member that has last used a connection. A member fetches offsets on the connection of its
 * heartbeats, and a classic one does not name itself in that request.
 */
final class ConnectionMember {
  private Map<String, String> memberIdsByGroup = Map.of();

  private ConnectionMember() {}

  static ConnectionMember getMember(KafkaCall<?> call) {
    return call.getConnection().getState(ConnectionMember.class, _ -> new ConnectionMember());
  }

  /** Returns an immutable map with at most one entry. */
  Map<String, String> getMemberIdsByGroup() {
    return memberIdsByGroup;
  }

  void recordRequest(KafkaCall<?> call) {
    memberIdsByGroup =
        switch (call.getRequest()) {
          case SyncGroupRequest sync -> Map.of(sync.data().groupId(), sync.data().memberId());
          case HeartbeatRequest heartbeat ->
              Map.of(heartbeat.data().groupId(), heartbeat.data().memberId());
          case ConsumerGroupHeartbeatRequest heartbeat ->
              Map.of(heartbeat.data().groupId(), heartbeat.data().memberId());
          default -> memberIdsByGroup;
        };
  }
}
