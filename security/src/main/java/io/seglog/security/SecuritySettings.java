package io.seglog.security;

import io.seglog.runtime.config.Setting;
import java.util.List;

/** The broker settings of TLS, authentication and access control. */
public final class SecuritySettings {
  public static final Setting<Boolean> ALLOW_UNAUTHENTICATED =
      Setting.ofBoolean(
          "security.allow.unauthenticated",
          false,
          "Whether a broker without security may listen beyond loopback. Whoever reaches its ports"
              + " can then read, change and delete everything.");

  public static final List<Setting<?>> ALL = List.of(ALLOW_UNAUTHENTICATED);

  private SecuritySettings() {}
}
