package io.seglog.groups.statemachine;

import io.netty.util.NetUtil;
import io.seglog.protocol.message.CommitSendTime;
import java.net.InetAddress;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a membership request.
 *
 * @param host an IP address, or any other text if it is unknown
 * @param requestVersion the version of the Kafka request
 * @param sendTime the start of the Kafka connection
 */
public record MemberClient(
    String clientId, String host, int requestVersion, @Nullable CommitSendTime sendTime)
    implements AuthorizableRequestContext {
  public MemberClient(String clientId, String host, int requestVersion) {
    this(clientId, host, requestVersion, null);
  }

  @Override
  public InetAddress clientAddress() {
    return InetAddress.ofLiteral(
        NetUtil.isValidIpV4Address(host)
                || (NetUtil.isValidIpV6Address(host) && !host.contains("%"))
            ? host
            : "0.0.0.0");
  }

  // The library reads the remaining values only for Kafka's authorizer, which is not installed.

  @Override
  public String listenerName() {
    return "";
  }

  @Override
  public SecurityProtocol securityProtocol() {
    return SecurityProtocol.PLAINTEXT;
  }

  @Override
  public KafkaPrincipal principal() {
    return KafkaPrincipal.ANONYMOUS;
  }

  @Override
  public int requestType() {
    return -1;
  }

  @Override
  public int correlationId() {
    return -1;
  }
}
