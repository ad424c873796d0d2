package io.seglog.security.oauth;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.runtime.config.Settings;
import io.seglog.security.SecuritySettings;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OAuthSettingsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "security.dir",
        "security.oauth.jwks",
        "security.oauth.issuer",
        "security.oauth.audience"
      })
  void namesMissingKey(String key) {
    var valuesByKey =
        new HashMap<>(
            Map.of(
                "security.dir", "security",
                "security.oauth.jwks", "keys.json",
                "security.oauth.issuer", "issuer",
                "security.oauth.audience", "seglog"));
    OAuthSettings.requireCompleteSettings(new Settings(valuesByKey), SecuritySettings.DIRECTORY);
    valuesByKey.remove(key);

    assertThatThrownBy(() ->
            OAuthSettings.requireCompleteSettings(
                new Settings(valuesByKey), SecuritySettings.DIRECTORY))
        .hasMessageEndingWith("needs " + key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"http://127.0.0.1/keys", "file:///keys.json", "https:///keys"})
  void refusesUrlWithoutHttpsHost(String url) {
    assertThatThrownBy(() -> OAuthSettings.JWKS.parseValue(url))
        .hasMessageContaining("expected https://");
  }
}
