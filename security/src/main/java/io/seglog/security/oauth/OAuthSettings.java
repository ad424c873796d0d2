package io.seglog.security.oauth;

import io.seglog.runtime.config.Setting;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.config.SettingsFile;
import java.net.URI;
import java.util.List;
import java.util.regex.Pattern;

/** The broker settings of SASL OAUTHBEARER. */
public final class OAuthSettings {
  private static final Pattern WORD = Pattern.compile("[^\\s\"',]*");
  private static final String WORD_FORM = "one value without spaces, quotes or commas";

  public static final Setting<String> JWKS =
      new Setting<>(
          "security.oauth.jwks",
          "",
          "HTTPS URL of the keys that sign tokens, or their file, relative to security.dir. Setting"
              + " it turns on SASL OAUTHBEARER for Kafka clients.",
          OAuthSettings::parseLocation);
  public static final Setting<String> JWKS_AUTHORITIES =
      Setting.ofPath(
          "security.oauth.jwks.ca",
          "PEM file of the authorities that sign the certificate of that URL, relative to"
              + " security.dir. Without it, the JDK's authorities are trusted.");
  public static final Setting<Long> REFRESH_INTERVAL =
      Setting.ofNanos(
          "security.oauth.jwks.refresh.interval",
          "5m",
          "1s",
          "Time between two downloads of the keys. A token with an unknown key causes an earlier"
              + " one. A file is read every second.");
  public static final Setting<String> ISSUER =
      Setting.ofPattern(
          "security.oauth.issuer", "", WORD, WORD_FORM, "The iss claim that a token must have.");
  public static final Setting<String> AUDIENCE =
      Setting.ofPattern(
          "security.oauth.audience",
          "",
          WORD,
          WORD_FORM,
          "The value that a token's aud claim must contain.");
  public static final Setting<String> PRINCIPAL_CLAIM =
      Setting.ofPattern(
          "security.oauth.principal.claim",
          "sub",
          Pattern.compile("[^\\s\"',]+"),
          WORD_FORM,
          "The claim whose value, after the prefix oauth:, is a token's principal.");
  public static final Setting<Long> CLOCK_SKEW =
      Setting.ofNanos(
          "security.oauth.clock.skew",
          "30s",
          "0s",
          "How long a token is valid before its nbf claim and after its exp claim.");

  public static final List<Setting<?>> ALL =
      List.of(
          JWKS, JWKS_AUTHORITIES, REFRESH_INTERVAL, ISSUER, AUDIENCE, PRINCIPAL_CLAIM, CLOCK_SKEW);

  private OAuthSettings() {}

  /**
   * Throws {@link IllegalArgumentException} if any of these settings is set, but a required one or
   * {@code directory} is not.
   */
  public static void requireCompleteSettings(Settings settings, Setting<String> directory) {
    List<String> setKeys = listKeys(settings, ALL, true);
    List<String> missingKeys =
        listKeys(settings, List.of(directory, JWKS, ISSUER, AUDIENCE), false);
    if (!setKeys.isEmpty() && !missingKeys.isEmpty()) {
      throw new IllegalArgumentException(
          "%s is set, so OAuth also needs %s"
              .formatted(setKeys.getFirst(), String.join(" and ", missingKeys)));
    }
  }

  static boolean isUrl(String location) {
    return location.contains("://");
  }

  private static List<String> listKeys(Settings settings, List<Setting<?>> choices, boolean isSet) {
    return choices.stream()
        .map(Setting::key)
        .filter(key -> settings.valuesByKey().getOrDefault(key, "").isBlank() != isSet)
        .toList();
  }

  private static String parseLocation(String text) {
    SettingsFile.requireVisibleText(text);
    if (isUrl(text)) {
      URI url = URI.create(text);
      if (!"https".equalsIgnoreCase(url.getScheme())
          || url.getHost() == null
          || url.getUserInfo() != null) {
        throw new IllegalArgumentException("expected https://HOST[:PORT]/PATH, or a file's path");
      }
    }
    return text;
  }
}
