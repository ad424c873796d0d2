package io.seglog.kafka.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.CallGuard;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.security.Authenticator;
import io.seglog.security.BrokerSecurity;
import io.seglog.security.Login;
import io.seglog.security.PeerSession;
import io.seglog.security.SaslExchange;
import io.seglog.security.SaslExchange.Answer;
import io.seglog.security.SaslMechanisms;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.TopicNameCache;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates one connection: by SASL if the client starts it, and otherwise by its certificate.
 * Then passes its requests to a {@link RequestAuthorizer}.
 */
public final class KafkaAuthenticator implements CallGuard {
  private final BrokerSecurity security;
  private final KafkaConnection connection;
  private final Environment environment;
  private final TopicNameCache names;
  private final Runnable loginListener;
  private final Authenticator authenticator;
  private final Cancellable timeout;
  private @Nullable SaslExchange exchange;
  private @Nullable KafkaSession session;
  private @Nullable RequestAuthorizer authorizer;
  private boolean checkPending;
  private boolean closed;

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
    connection.addCloseListener(() -> {
      closed = true;
      timeout.cancel();
    });
  }

  /** Advertises the SASL APIs. Their handlers get only the requests that are out of order. */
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

  /** Any other request than a login's needs a valid session, which a certificate can open. */
  @Override
  public boolean admitApi(ApiKeys key) {
    if (key == ApiKeys.API_VERSIONS
        || key == ApiKeys.SASL_HANDSHAKE
        || key == ApiKeys.SASL_AUTHENTICATE) {
      return true;
    }
    if (session != null) {
      return session.checkExpiry();
    }
    if (authenticator.authenticateCertificate().flatMap(this::openSession).isSuccess()) {
      return true;
    }
    // The protocol has no error for a certificate or a connection quota.
    connection.close();
    return false;
  }

  @Override
  public void admitCall(KafkaCall<?> call, Runnable handler) {
    switch (call.getRequest()) {
      case SaslHandshakeRequest request
          when !checkPending && (session == null || session.hasExpiry()) ->
          startExchange(call, request.data().mechanism());
      case SaslAuthenticateRequest request when exchange != null ->
          answerMessage(request.data().authBytes(), answer -> sendAnswer(call, answer));
      case ApiVersionsRequest _, SaslHandshakeRequest _, SaslAuthenticateRequest _ -> handler.run();
      default -> requireNonNull(authorizer).admitCall(call, handler);
    }
  }

  @Override
  public void filterResponse(ApiMessage response) {
    if (authorizer != null) {
      authorizer.filterResponse(response);
    }
    if (session != null && !closed && response instanceof FetchResponseData fetchResponse) {
      session.closeIfRecordsFollowExpiry(fetchResponse);
    }
  }

  private void startExchange(KafkaCall<?> call, String mechanism) {
    Result<SaslExchange> result = security.getMechanisms().startExchange(mechanism, authenticator);
    exchange = result.isSuccess() ? result.getValue() : null;
    if (result.isSuccess() && session == null && mechanism.equals(SaslMechanisms.OAUTHBEARER)) {
      connection.setMaxFrameBytes(
          RpcAcceptor.MAX_HANDSHAKE_FRAME_BYTES + SaslMechanisms.MAX_MESSAGE_BYTES);
    }
    call.sendResponse(
        new SaslHandshakeResponseData()
            .setMechanisms(security.getMechanisms().listNames())
            .setErrorCode(
                (result.isSuccess() ? Errors.NONE : Errors.UNSUPPORTED_SASL_MECHANISM).code()));
    if (result.isSuccess() && call.getVersion() == 0) {
      expectRawMessage();
    }
  }

  /** Continues a handshake of version 0, which reports a failure only by closing. */
  private void expectRawMessage() {
    connection.expectToken(message ->
        answerMessage(
            message,
            answer -> {
              if (answer.isFailure()) {
                connection.close();
                return;
              }
              if (answer.getValue().login() == null) {
                expectRawMessage();
              }
              connection.sendToken(answer.getValue().text().getBytes(UTF_8));
            }));
  }

  /** Reads no request until {@code callback} has run, and none after a failure. */
  private void answerMessage(byte[] message, Consumer<Result<Answer>> callback) {
    SaslExchange current = requireNonNull(exchange);
    exchange = null;
    checkPending = true;
    connection.pauseReading();
    Consumer<Result<Answer>> completion =
        environment
            .eventLoop()
            .bindCallback(result -> {
              Result<Answer> answer = result.flatMap(value -> applyAnswer(current, value));
              callback.accept(answer);
              if (answer.isSuccess()) {
                checkPending = false;
                connection.resumeReading();
              }
            });
    if (message.length > SaslMechanisms.MAX_MESSAGE_BYTES) {
      completion.accept(
          authenticator.refusePeer(
              "the SASL message has %d bytes, and the limit is %d"
                  .formatted(message.length, SaslMechanisms.MAX_MESSAGE_BYTES)));
    } else {
      current.answerMessage(new String(message, UTF_8), completion);
    }
  }

  private Result<Answer> applyAnswer(SaslExchange current, Answer answer) {
    Login login = answer.login();
    if (closed) {
      return Result.ofFailure(ErrorCode.OVERLOADED, "the connection closed during the check");
    } else if (login == null) {
      exchange = current;
    } else if (session == null) {
      return openSession(login).map(_ -> answer);
    } else if (session.getPrincipalName().equals(login.principalName())) {
      session.replaceLogin(login);
    } else {
      return authenticator.refusePeer("a reauthentication cannot change the principal");
    }
    return Result.ofValue(answer);
  }

  private static void sendAnswer(KafkaCall<?> call, Result<Answer> answer) {
    var response = new SaslAuthenticateResponseData();
    if (answer.isSuccess()) {
      Login login = answer.getValue().login();
      Login.Expiry expiry = login == null ? null : login.expiry();
      call.sendResponse(
          response
              .setAuthBytes(answer.getValue().text().getBytes(UTF_8))
              .setSessionLifetimeMs(expiry == null ? 0 : expiry.lifetimeMillis()));
    } else if (answer.hasErrorCode(ErrorCode.AUTHENTICATION_FAILED)) {
      // In a reauthentication, the responses to earlier requests come first.
      call.runWhenWritable(() -> {
        call.sendResponse(
            response
                .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
                .setErrorMessage(answer.getFailure().getMessage()));
        call.getConnection().close();
      });
    } else {
      // Clients treat every error code as final, but retry after a disconnection.
      call.closeConnection();
    }
  }

  private Result<PeerSession> openSession(Login login) {
    Result<PeerSession> result = security.openClientSession(login);
    if (result.isSuccess()) {
      timeout.cancel();
      session = new KafkaSession(result.getValue(), connection, environment);
      var topics = new TopicAuthorizer(requireNonNull(result.getValue().getPrincipal()), names);
      authorizer = new RequestAuthorizer(topics);
      connection.setAuthenticated(topics);
      loginListener.run();
    }
    return result;
  }

  private static void refuseConnection(KafkaCall<?> call, ApiException cause) {
    call.sendError(cause);
    call.getConnection().close();
  }
}
