package io.seglog.server.listener;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.SaslMessage;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.rpc.PeerAuthenticator;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.security.Authenticator;
import io.seglog.security.BrokerSecurity;
import io.seglog.security.Login;
import io.seglog.security.PeerSession;
import io.seglog.security.Principal;
import io.seglog.security.ScramExchange;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.TopicNameCache;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates a native connection: a broker by its certificate, a client by SCRAM or else by its
 * certificate.
 */
public final class NativeAuthenticator implements PeerAuthenticator {
  private final BrokerSecurity security;

  private final List<TopicNameCache> namesByService;
  private final Authenticator authenticator;
  private @Nullable Result<ScramExchange> exchange;

  /** {@code namesByService} has the cache of each loop, in the order of {@code Hello.service}. */
  public NativeAuthenticator(
      BrokerSecurity security, List<TopicNameCache> namesByService, Connection connection) {
    this.security = security;
    this.namesByService = namesByService;
    authenticator =
        security.createAuthenticator(connection.getRemoteAddress(), connection.getPeerChain());
  }

  @Override
  public Result<SaslMessage> answerSaslMessage(SaslMessage message) {
    if (exchange == null) {
      exchange = authenticator.startScram(message.getMechanism());
    }
    return exchange
        .flatMap(scram -> scram.answerMessage(message.getText()))
        .map(text -> SaslMessage.newBuilder().setText(text).build());
  }

  @Override
  public Result<Consumer<RpcChannel>> admitPeer(Hello hello) {
    Result<PeerSession> admission =
        hello.hasBroker()
            ? authenticator.authenticateBroker().map(security::openBrokerSession)
            : authenticateClient().flatMap(security::openClientSession);
    return admission.map(session ->
        channel -> attachSession(session, channel, namesByService.get(hello.getService())));
  }

  private Result<Login> authenticateClient() {
    Login login = exchange == null ? null : exchange.getValue().getLogin();
    return login != null ? Result.ofValue(login) : authenticator.authenticateCertificate();
  }

  private static void attachSession(PeerSession session, RpcChannel channel, TopicNameCache names) {
    channel.addCloseListener(_ -> session.close());
    session.runWhenRevoked(channel.getEventLoop(), channel::close);
    Principal principal = session.getPrincipal();
    if (principal != null) {
      channel.setGuard(new ClientGuard(new TopicAuthorizer(principal, names), channel));
    }
  }
}
