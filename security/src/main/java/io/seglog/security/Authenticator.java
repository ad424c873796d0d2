package io.seglog.security;

import com.ongres.scram.common.ScramMechanism;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.runtime.Address;
import io.seglog.security.policy.Grant;
import io.seglog.security.policy.ScramVerifier;
import io.seglog.security.policy.TokenPrincipals;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Checks the credentials of one peer against the current files and the stored policy. */
public final class Authenticator {
  private static final String POLICY_NOT_LOADED =
      "the broker has no current copy of the stored users and rules, so it admits only the"
          + " administrators of access.conf";

  private final SecurityDirectory directory;
  private final boolean startedWithPolicy;
  private final SecurityEvents events;
  private final Address peer;
  private final List<X509Certificate> chain;

  Authenticator(
      SecurityDirectory directory,
      SecurityEvents events,
      Address peer,
      List<X509Certificate> chain) {
    this.directory = directory;
    this.events = events;
    this.peer = peer;
    this.chain = chain;
    startedWithPolicy = directory.stored().isUsable();
  }

  /** Succeeds if the peer's certificate is that of a broker of this cluster. */
  public Result<Login> authenticateBroker() {
    return checkCredential(
        new Login("", () -> directory.certificates().getValue().isTrustedBroker(chain)),
        "the peer has no certificate with the common name of this cluster's brokers");
  }

  /** Returns whether a user has the certificate that the TLS handshake verified. */
  public boolean hasListedCertificate() {
    return !chain.isEmpty()
        && directory
            .getUsers()
            .acceptsCertificate(BrokerCertificates.getCommonName(chain.getFirst()));
  }

  public Result<Login> authenticateCertificate() {
    if (chain.isEmpty()) {
      return refusePeer(
          "the broker requires a password or a client certificate from an authority that it"
              + " trusts");
    }
    String name = BrokerCertificates.getCommonName(chain.getFirst());
    return checkLogin(
        new Login(name, () -> directory.getUsers().acceptsCertificate(name) && isChainTrusted()),
        "the certificate of %s has no entry in users.conf, or is no longer trusted"
            .formatted(Failures.quoteText(name)));
  }

  /**
   * Derives keys from {@code password}, which takes milliseconds, so do not call it on a loop. It
   * derives the same ones for every {@code name}, so that the time reveals no user.
   */
  public Result<Login> authenticatePassword(String name, String password) {
    ScramVerifier matchingVerifier = null;
    for (ScramMechanism mechanism : directory.getUsers().getCoveringMechanisms()) {
      ScramVerifier verifier = getVerifier(name, mechanism);
      if (verifier.matchesPassword(password)) {
        matchingVerifier = verifier;
      }
    }
    return finishPasswordLogin(name, matchingVerifier);
  }

  public Result<ScramExchange> startScram(String mechanismName) {
    return ScramVerifier.MECHANISM_NAMES.contains(mechanismName)
        ? Result.ofValue(new ScramExchange(this, ScramMechanism.byName(mechanismName)))
        : refusePeer(
            "SASL mechanism %s is not one of %s"
                .formatted(Failures.quoteText(mechanismName), ScramVerifier.MECHANISM_NAMES));
  }

  /** An unknown name also gets a verifier, so that a peer cannot tell which names exist. */
  ScramVerifier getVerifier(String name, ScramMechanism mechanism) {
    var unmatchable =
        ScramVerifier.createUnmatchable(
            mechanism, directory.gossipKeys().getValue().deriveSalt(mechanism.getName() + name));
    return Objects.requireNonNullElse(
        directory.getUsers().findVerifier(name, mechanism), unmatchable);
  }

  /** {@code verifier} is the one that the password matches, or null. */
  Result<Login> finishPasswordLogin(String name, @Nullable ScramVerifier verifier) {
    // The message omits the name, because users type passwords into name fields.
    return checkLogin(
        new Login(
            name,
            () ->
                verifier != null
                    && verifier.equals(
                        directory.getUsers().findVerifier(name, verifier.mechanism()))),
        "the user name or password is wrong");
  }

  /** No file lists the principals of tokens, so only one with a rule may connect. */
  Result<Login> finishTokenLogin(String name, BooleanSupplier isKeyListed, Login.Expiry expiry) {
    return checkLogin(
        new Login(
            name,
            () ->
                isKeyListed.getAsBoolean()
                    && !directory.getRules().getGrants(name).stream().allMatch(Grant::isDeny),
            expiry),
        "access.conf has no rule for the token's principal "
            + name
            + ", and no stored rule allows anything");
  }

  public <T> Result<T> refusePeer(String reason) {
    return Result.ofFailure(events.reportAuthenticationFailure(peer, reason));
  }

  /** Fails a login whose credential cannot be checked now, so that the peer should retry. */
  <T> Result<T> deferPeer(String reason) {
    return Result.ofFailure(events.reportDeferredLogin(peer, reason));
  }

  String getHost() {
    return peer.host();
  }

  /** Without the stored policy, an unknown name may be a user, and a known one may be denied. */
  private Result<Login> checkLogin(Login login, String refusalReason) {
    String name = login.principalName();
    BooleanSupplier validity =
        () ->
            (directory.stored().isUsable() || isFileAdministrator(name))
                && login.validity().getAsBoolean();
    if (validity.getAsBoolean()) {
      return Result.ofValue(new Login(name, validity, login.expiry()));
    }
    // The policy may have arrived after the exchange selected a verifier.
    return (startedWithPolicy && directory.stored().isUsable()) || isFileAdministrator(name)
        ? refusePeer(refusalReason)
        : deferPeer(POLICY_NOT_LOADED);
  }

  private boolean isFileAdministrator(String name) {
    return (directory.getUsers().isInFile(name) || TokenPrincipals.isTokenPrincipal(name))
        && directory.getRules().isFileAdministrator(name);
  }

  private Result<Login> checkCredential(Login login, String refusalReason) {
    return login.validity().getAsBoolean() ? Result.ofValue(login) : refusePeer(refusalReason);
  }

  private boolean isChainTrusted() {
    return !chain.isEmpty() && directory.certificates().getValue().isTrusted(chain);
  }
}
