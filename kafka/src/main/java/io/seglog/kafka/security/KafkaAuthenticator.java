package io.seglog.kafka.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.CallGuard;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.protocol.Result;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.security.Authenticator;
import io.seglog.security.BrokerSecurity;
import io.seglog.security.Login;
import io.seglog.security.PeerSession;
import io.seglog.security.ScramExchange;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.TopicNameCache;
import io.seglog.security.policy.ScramVerifier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates one connection: by SCRAM if the client starts SASL, and otherwise by its
 * certificate.
 */
public final class KafkaAuthenticator implements CallGuard {
  private final BrokerSecurity security;
  private final KafkaConnection connection;
  private final Environment environment;
  private final TopicNameCache names;
  private final Runnable loginListener;
  private final Authenticator authenticator;
  private final Cancellable timeout;
  private @Nullable ScramExchange exchange;

  public KafkaAuthenticator(
      BrokerSecurity security,
      KafkaConnection connection,
      Environment environment,
      TopicNameCache names,
      Runnable loginListener) {
    this.loginListener = loginListener;
    this.security = security;
    this.connection = connection;
    this.environment = environment;
    this.names = names;
    authenticator =
        security.createAuthenticator(connection.getRemoteAddress(), connection.getPeerChain());
    timeout =
        environment.eventLoop().schedule(RpcAcceptor.HANDSHAKE_TIMEOUT_NANOS, connection::close);
    connection.addCloseListener(timeout::cancel);
  }

  /** Advertises the SASL APIs. Their handlers run only after the authentication has ended. */
  public static void registerApis(ApiRegistry registry) {
    registry.registerApi(
        ApiKeys.SASL_HANDSHAKE,
        1,
        SaslHandshakeRequest.class,
        call -> refuseConnection(call, Errors.ILLEGAL_SASL_STATE.exception()));
    registry.registerApi(
        ApiKeys.SASL_AUTHENTICATE,
        2,
        SaslAuthenticateRequest.class,
        call -> refuseConnection(call, Errors.ILLEGAL_SASL_STATE.exception()));
  }

  /** Any other request than a login's needs a certificate, which replaces this guard. */
  @Override
  public boolean admitApi(ApiKeys key) {
    return key == ApiKeys.API_VERSIONS
        || key == ApiKeys.SASL_HANDSHAKE
        || key == ApiKeys.SASL_AUTHENTICATE
        || openSession(authenticator.authenticateCertificate()) != null;
  }

  @Override
  public void admitCall(KafkaCall<?> call, Runnable handler) {
    switch (call.getRequest()) {
      case ApiVersionsRequest _ -> handler.run();
      case SaslHandshakeRequest request -> startExchange(call, request.data().mechanism());
      case SaslAuthenticateRequest request when exchange != null ->
          continueExchange(
              call, requireNonNull(exchange), new String(request.data().authBytes(), UTF_8));
      default -> {
        CallGuard guard = openSession(authenticator.authenticateCertificate());
        if (guard != null) {
          guard.admitCall(call, handler);
        } else {
          call.skipResponse();
        }
      }
    }
  }

  private void startExchange(KafkaCall<?> call, String mechanism) {
    Result<ScramExchange> result = authenticator.startScram(mechanism);
    exchange = result.isSuccess() ? result.getValue() : null;
    call.sendResponse(
        new SaslHandshakeResponseData()
            .setMechanisms(ScramVerifier.MECHANISM_NAMES)
            .setErrorCode(
                (result.isSuccess() ? Errors.NONE : Errors.UNSUPPORTED_SASL_MECHANISM).code()));
    if (result.isSuccess() && call.getVersion() == 0) {
      connection.expectToken(this::answerToken);
    }
  }

  /** Continues a handshake of version 0, which reports a failure only by closing. */
  private void answerToken(byte[] token) {
    ScramExchange scram = requireNonNull(exchange);
    Result<String> answer = scram.answerMessage(new String(token, UTF_8));
    Login login = scram.getLogin();
    if (answer.isFailure()) {
      connection.close();
      return;
    }
    if (login == null) {
      connection.expectToken(this::answerToken);
    } else if (openSession(Result.ofValue(login)) == null) {
      return;
    }
    connection.sendToken(answer.getValue().getBytes(UTF_8));
  }

  private void continueExchange(KafkaCall<?> call, ScramExchange scram, String message) {
    Result<String> answer = scram.answerMessage(message);
    Login login = scram.getLogin();
    if (answer.isFailure()) {
      refuseConnection(
          call, Errors.SASL_AUTHENTICATION_FAILED.exception(answer.getFailure().getMessage()));
    } else if (login == null || openSession(Result.ofValue(login)) != null) {
      call.sendResponse(
          new SaslAuthenticateResponseData().setAuthBytes(answer.getValue().getBytes(UTF_8)));
    } else {
      call.skipResponse();
    }
  }

  /**
   * On a refusal, closes the connection and returns null: the protocol has no error for a
   * certificate or a connection quota.
   */
  private @Nullable CallGuard openSession(Result<Login> login) {
    Result<PeerSession> result = login.flatMap(security::openClientSession);
    if (result.isFailure()) {
      connection.close();
      return null;
    }
    timeout.cancel();
    PeerSession session = result.getValue();
    connection.addCloseListener(session::close);
    session.runWhenRevoked(environment.eventLoop(), connection::close);
    var authorizer = new TopicAuthorizer(requireNonNull(session.getPrincipal()), names);
    var guard = new RequestAuthorizer(authorizer);
    connection.setGuard(guard);
    connection.setAuthenticated(authorizer);
    loginListener.run();
    return guard;
  }

  private static void refuseConnection(KafkaCall<?> call, ApiException cause) {
    call.sendError(cause);
    call.getConnection().close();
  }
}
