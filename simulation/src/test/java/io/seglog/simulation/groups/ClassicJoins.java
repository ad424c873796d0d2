package io.seglog.simulation.groups;

import org.apache.kafka.common.message.JoinGroupRequestData;

/** JoinGroup requests for assignors other than the {@code range} of {@link ClassicMember}. */
final class ClassicJoins {
  private ClassicJoins() {}

  static JoinGroupRequestData createJoin(
      ClassicMember member, String protocolType, String protocolName) {
    JoinGroupRequestData request = member.createJoin().setProtocolType(protocolType);
    var protocol = request.protocols().iterator().next().duplicate().setName(protocolName);
    request.protocols().clear();
    request.protocols().add(protocol);
    return request;
  }
}
