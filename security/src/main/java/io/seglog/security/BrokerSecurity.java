package io.seglog.security;

import io.netty.handler.ssl.SslContext;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Address;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.network.ConnectionLimiter;
import io.seglog.runtime.tls.TlsPolicy;
import io.seglog.security.oauth.JwksCache;
import io.seglog.security.oauth.OAuthSettings;
import io.seglog.security.oauth.TokenVerifier;
import io.seglog.security.policy.AccessRules;
import io.seglog.security.policy.Grant;
import io.seglog.security.policy.StoredPolicy;
import io.seglog.security.policy.Users;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The security state of one broker. It comes from local files, the keys of tokens and the local
 * copy of the stored policy, so a login or a check needs no shard.
 */
public final class BrokerSecurity implements TlsPolicy {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long EVICTION_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final SecurityDirectory directory;
  private final Clock clock;
  private final SecurityEvents events;
  private final Map<String, Principal> principalsByName = new HashMap<>();
  private final Set<String> idleNames = new HashSet<>();
  private final Function<String, Executor> createWorker;
  private final @Nullable JwksCache tokenKeys;
  private final SaslMechanisms mechanisms;
  private final SharedTopicNames topicNames;
  private final Set<PeerSession> sessions = ConcurrentHashMap.newKeySet();
  private volatile @Nullable ConnectionLimiter connectionLimiter;

  /** Reads the files in {@code security.dir}, which blocks. */
  public BrokerSecurity(
      Settings settings,
      String advertisedHost,
      Clock clock,
      Metrics metrics,
      MemoryTree memory,
      Function<String, Executor> createWorker)
      throws IOException {
    topicNames = new SharedTopicNames(memory);
    this.clock = clock;
    this.createWorker = createWorker;
    Path path = Path.of(settings.getValue(SecuritySettings.DIRECTORY));
    directory = SecurityDirectory.readFrom(path, advertisedHost);
    events = new SecurityEvents(clock, metrics);
    directory.stored().setChangeListener(this::applyStoredChanges);
    metrics.registerGauge(
        "security_invalid_files",
        "Security files whose latest content was refused.",
        this::countInvalidFiles);
    tokenKeys =
        settings.getValue(OAuthSettings.JWKS).isEmpty()
            ? null
            : JwksCache.fromSettings(settings, path, clock, metrics);
    mechanisms =
        new SaslMechanisms(
            tokenKeys == null ? null : new TokenVerifier(settings, tokenKeys, clock),
            clock,
            createWorker);
  }

  /** Polls the files and the keys of tokens from now on. Call this on {@code eventLoop}. */
  public void startPolling(EventLoop eventLoop) {
    repeatOnWorker(eventLoop, createWorker.apply("security-reload"), this::pollFiles);
    JwksCache keys = tokenKeys;
    if (keys != null) {
      // A slow download must not delay a revocation in the files.
      repeatOnWorker(
          eventLoop,
          createWorker.apply("security-jwks"),
          () -> {
            if (keys.pollSource()) {
              revokeSessions(Set.of(), _ -> true);
            }
          });
    }
    eventLoop.scheduleRepeating(EVICTION_INTERVAL_NANOS, this::evictIdlePrincipals);
  }

  /** Counts the files that would stop a start, whose previous content is still in use. */
  public long countInvalidFiles() {
    return directory.countInvalidFiles()
        + (tokenKeys != null && tokenKeys.hasInvalidFile() ? 1 : 0);
  }

  public SaslMechanisms getMechanisms() {
    return mechanisms;
  }

  /** Returns {@code environment} with TLS on every connection and a signature on every datagram. */
  public Environment secureEnvironment(Environment environment) {
    return new Environment(
        environment.eventLoop(),
        environment.clock(),
        environment.random(),
        new SignedNetwork(environment.network().withTls(this), directory.gossipKeys(), events),
        environment.allocator(),
        environment.metrics(),
        environment.memory());
  }

  /** {@code chain} is what {@code peer} presented in its TLS handshake, and may be empty. */
  public Authenticator createAuthenticator(Address peer, List<X509Certificate> chain) {
    return new Authenticator(directory, events, peer, chain);
  }

  public SharedTopicNames getTopicNames() {
    return topicNames;
  }

  public synchronized Principal getPrincipal(Login login) {
    idleNames.remove(login.principalName());
    return principalsByName.computeIfAbsent(
        login.principalName(), name -> new Principal(name, directory.getRules(), clock, events));
  }

  /** Returns the principals that have connected to this process. */
  public synchronized List<Principal> listPrincipals() {
    return List.copyOf(principalsByName.values());
  }

  /** See {@link io.seglog.security.policy.AccessRules#listTopicWriteGrants}. */
  public Map<String, List<Grant>> listTopicWriteGrants() {
    return directory.getRules().listTopicWriteGrants();
  }

  public StoredPolicy getStoredPolicy() {
    return directory.stored();
  }

  /** See {@link io.seglog.security.policy.AccessRules#isFileAdministrator}. */
  public boolean isFileAdministrator(String name) {
    return directory.getRules().isFileAdministrator(name);
  }

  /** Returns what the files say about {@code name}, or about every name if it is empty. */
  public List<AccessDocument> listFileDocuments(String name) {
    Users users = directory.getUsers();
    AccessRules rules = directory.getRules();
    return (name.isEmpty()
            ? Stream.concat(users.listFileNames(), rules.listFileNames())
            : Stream.of(name))
        .distinct()
        .sorted()
        .map(principalName -> {
          var document = AccessDocument.newBuilder().setName(principalName).setIsFromFile(true);
          users.addFileItems(document);
          rules.addFileItems(document);
          return document.build();
        })
        .toList();
  }

  public void setConnectionLimiter(ConnectionLimiter connectionLimiter) {
    this.connectionLimiter = connectionLimiter;
  }

  /** Registers a client's connection, unless its principal has too many. */
  public Result<PeerSession> openClientSession(Login login) {
    Principal principal = getPrincipal(login);
    ConnectionLimiter limiter = connectionLimiter;
    Failure refusal = limiter == null ? null : limiter.checkReserve(principal.getConnectionCount());
    if (refusal == null) {
      refusal = principal.addConnection();
    }
    return refusal != null
        ? Result.ofFailure(refusal)
        : Result.ofValue(registerSession(login, principal));
  }

  public PeerSession openBrokerSession(Login login) {
    return registerSession(login, null);
  }

  @Override
  public SslContext getClientContext() {
    return directory.certificates().getValue().clientContext();
  }

  @Override
  public SslContext getServerContext() {
    return directory.certificates().getValue().serverContext();
  }

  public SslContext getHttpContext() {
    return directory.certificates().getValue().httpContext();
  }

  @Override
  public @Nullable String checkServer(X509Certificate certificate) {
    return directory.certificates().getValue().isBroker(certificate)
        ? null
        : "its common name %s is not that of this cluster's brokers"
            .formatted(Failures.quoteText(BrokerCertificates.getCommonName(certificate)));
  }

  @Override
  public Cancellable watchServer(List<X509Certificate> chain, Runnable closeConnection) {
    PeerSession session =
        openBrokerSession(
            new Login("", () -> directory.certificates().getValue().isTrustedBroker(chain)));
    session.runWhenRevoked(closeConnection);
    return session::close;
  }

  @Override
  public void onHandshakeFailure(Address peer, String reason) {
    events.reportAuthenticationFailure(peer, reason);
  }

  /**
   * Applies changed files. Subscriptions and waiting fetches are checked only when they start, so
   * the loss of any grant closes the principal's connections.
   */
  void pollFiles() {
    if (directory.pollFiles()) {
      revokeSessions(applyRules(_ -> true), _ -> true);
      events.reloads.increment();
    }
  }

  /**
   * Forgets the principals that had no connection at two calls and no login between them. Nothing
   * else bounds the number of tokens and of deleted users.
   */
  private synchronized void evictIdlePrincipals() {
    principalsByName
        .values()
        .removeIf(principal ->
            principal.getConnectionCount() == 0 && !idleNames.add(principal.getName()));
    idleNames.retainAll(principalsByName.keySet());
  }

  private static void repeatOnWorker(EventLoop eventLoop, Executor worker, Runnable task) {
    eventLoop.schedule(
        POLL_INTERVAL_NANOS,
        () ->
            worker.execute(() -> {
              task.run();
              eventLoop.execute(() -> repeatOnWorker(eventLoop, worker, task));
            }));
  }

  private void applyStoredChanges(Set<String> names) {
    boolean affectsAll = names.stream().anyMatch(name -> name.endsWith(AccessRules.WILDCARD));
    Predicate<String> isAffected = name -> !name.isEmpty() && (affectsAll || names.contains(name));
    revokeSessions(applyRules(isAffected), isAffected);
  }

  private void revokeSessions(Set<Principal> restrictedPrincipals, Predicate<String> isAffected) {
    for (PeerSession session : sessions) {
      Principal principal = session.getPrincipal();
      if (((principal != null && restrictedPrincipals.contains(principal))
              || (isAffected.test(session.getLogin().principalName()) && !session.isLoginValid()))
          && session.revokeSession()) {
        events.revokedConnections.increment();
      }
    }
  }

  private synchronized Set<Principal> applyRules(Predicate<String> isAffected) {
    var restrictedPrincipals = new HashSet<Principal>();
    for (Principal principal : principalsByName.values()) {
      if (isAffected.test(principal.getName()) && principal.applyRules(directory.getRules())) {
        restrictedPrincipals.add(principal);
      }
    }
    return restrictedPrincipals;
  }

  private PeerSession registerSession(Login login, @Nullable Principal principal) {
    var session = new PeerSession(login, principal, events, sessions::remove);
    sessions.add(session);
    // A reload between the authentication and the registration has not seen this session.
    if (!session.isLoginValid()) {
      session.revokeSession();
    }
    return session;
  }
}
