package io.seglog.client.common;

import static java.util.Objects.requireNonNull;

import io.netty.handler.ssl.SslContext;
import io.seglog.protocol.SaltedPasswords;
import io.seglog.runtime.Address;
import io.seglog.runtime.config.Setting;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.config.SettingsFile;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.network.Network;
import io.seglog.runtime.tls.Certificates;
import io.seglog.runtime.tls.TlsIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * The TLS configuration and credentials of a client. Its keys are:
 *
 * <ul>
 *   <li>{@code tls.ca}: PEM file of the authorities that sign broker certificates; by default, the
 *       JDK's
 *   <li>{@code tls.identity}: PEM file with the client's private key and certificate
 *   <li>{@code username} and {@code password}: SCRAM credentials, which take precedence over a
 *       certificate
 * </ul>
 */
public final class ClientSecurity {
  private static final Setting<String> AUTHORITIES =
      Setting.ofText("tls.ca", "", "Trusted authorities.");
  private static final Setting<String> IDENTITY =
      Setting.ofText("tls.identity", "", "Key and certificate.");
  private static final Setting<String> USERNAME =
      Setting.ofText("username", "", "SCRAM user name.");
  private static final Setting<String> PASSWORD = Setting.ofText("password", "", "SCRAM password.");
  private static final List<String> KEYS =
      Stream.of(AUTHORITIES, IDENTITY, USERNAME, PASSWORD).map(Setting::key).toList();

  private final SslContext tlsContext;
  private final String username;
  private final String password;
  private final AtomicReference<String> acceptedMechanism =
      new AtomicReference<>(SaltedPasswords.MECHANISM_NAMES.getFirst());

  private ClientSecurity(Map<String, String> valuesByKey, Path baseDirectory) throws IOException {
    // The unknown key is not quoted, because it may be a password on a line of its own.
    if (!KEYS.containsAll(valuesByKey.keySet())) {
      throw new IllegalArgumentException(
          "the client configuration has an unknown key; expected only " + KEYS);
    }
    var settings = new Settings(valuesByKey);
    username = settings.getValue(USERNAME);
    password = settings.getValue(PASSWORD);
    if (username.isEmpty() != password.isEmpty()) {
      throw new IllegalArgumentException(
          "the client configuration must set both username and password, or neither");
    }
    if (username.contains("\"") || username.contains("'")) {
      throw new IllegalArgumentException(
          "the client configuration must not put its values in quotes");
    }
    String authorityFile = settings.getValue(AUTHORITIES);
    String identityFile = settings.getValue(IDENTITY);
    if (username.isEmpty() && identityFile.isEmpty()) {
      throw new IllegalArgumentException(
          "the client configuration must set username and password, or tls.identity");
    }
    tlsContext =
        Certificates.createClientContext(
            authorityFile.isEmpty()
                ? List.of()
                : Certificates.readCertificates(baseDirectory.resolve(authorityFile)),
            identityFile.isEmpty()
                ? null
                : TlsIdentity.readFrom(baseDirectory.resolve(identityFile)));
  }

  /** Reads a properties file, in which paths are relative to the file. */
  public static ClientSecurity readFrom(Path file) throws IOException {
    return new ClientSecurity(
        SettingsFile.readValues(file), requireNonNull(file.toAbsolutePath().getParent()));
  }

  /** Takes the keys from a map, in which paths are relative to the working directory. */
  public static ClientSecurity fromValues(Map<String, String> valuesByKey) throws IOException {
    return new ClientSecurity(valuesByKey, Path.of(""));
  }

  /** Returns a function that opens authenticated connections on {@code network}. */
  BiFunction<Address, ConnectionHandler, Connection> createConnector(Network network) {
    Network tlsNetwork = network.withTls(() -> tlsContext);
    return username.isEmpty()
        ? tlsNetwork::connect
        : (address, handler) ->
            new ScramConnection(
                tlsNetwork, address, handler, username, password, acceptedMechanism);
  }
}
