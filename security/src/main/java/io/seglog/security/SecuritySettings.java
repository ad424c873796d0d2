package io.seglog.security;

import io.seglog.protocol.Failures;
import io.seglog.runtime.config.Setting;
import io.seglog.runtime.config.Settings;
import io.seglog.security.oauth.OAuthSettings;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;

/** The broker settings of TLS, authentication and access control. */
public final class SecuritySettings {
  public static final Setting<String> DIRECTORY =
      Setting.ofPath(
          "security.dir",
          "Directory of certificates, users and access rules, relative to the configuration file."
              + " Setting it turns on TLS, authentication and access control on every listener.");
  public static final Setting<Boolean> ALLOW_UNAUTHENTICATED =
      Setting.ofBoolean(
          "security.allow.unauthenticated",
          false,
          "Whether a broker without security may listen beyond loopback. Whoever reaches its ports"
              + " can then read, change and delete everything.");

  public static final List<Setting<?>> ALL =
      Stream.concat(Stream.of(DIRECTORY, ALLOW_UNAUTHENTICATED), OAuthSettings.ALL.stream())
          .toList();

  private SecuritySettings() {}

  /**
   * Throws {@link IllegalArgumentException} if other hosts could use the broker without
   * credentials.
   */
  public static void requireSafeListener(Settings settings, String key, String listenHost)
      throws UnknownHostException {
    if (settings.getValue(DIRECTORY).isEmpty()
        && !settings.getValue(ALLOW_UNAUTHENTICATED)
        && !InetAddress.getByName(listenHost).isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "%s=%s is not a loopback address, and authentication is off; set %s, or on a trusted network set %s=true"
              .formatted(
                  key,
                  Failures.quoteText(listenHost),
                  DIRECTORY.key(),
                  ALLOW_UNAUTHENTICATED.key()));
    }
  }
}
