package io.seglog.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
  private static final Setting<Long> CACHE_SIZE = Setting.ofBytes("cache.size", "1MiB", "1KiB", "");
  private static final Setting<Long> TIMEOUT = Setting.ofNanos("timeout", "1s", "1ms", "");
  private static final Setting<String> DIRECTORY = Setting.ofPath("directory", "");

  @TempDir Path directory;

  @Test
  void readsFileWithByteOrderMarkCrlfSpacesAndMixedCase() throws IOException {
    var settings =
        new Settings(
            readValues("\uFEFFCache.Size = 1.5 KiB  \r\n\r\n# comment\r\n  timeout: 250MS\r\n"));
    assertThat(settings.getValue(CACHE_SIZE)).isEqualTo(1536);
    assertThat(settings.getValue(TIMEOUT)).isEqualTo(250_000_000);
  }

  @Test
  void rejectsConflictingValues() {
    assertThatThrownBy(() -> readValues("timeout=1s\nTIMEOUT=2s"))
        .hasMessageContaining("set twice");
  }

  @Test
  void namesTheInvalidKeyAndValue() {
    assertThatThrownBy(() -> validateValue("timeout", "10"))
        .hasMessageStartingWith("timeout=\"10\" is invalid: expected a duration");
    assertThatThrownBy(() -> validateValue("cache.size", "5"))
        .hasMessageEndingWith("expected at least 1KiB");
    assertThatThrownBy(() -> validateValue("cache.sise", "5"))
        .hasMessage("unknown configuration key \"cache.sise\"; similar keys: cache.size");
  }

  @ParameterizedTest
  @CsvSource({
    "timeout, 1M, minutes and months",
    "cache.size, 400Mb, bits and bytes",
    "cache.size, 1.5 Gib, bits and bytes",
    "directory, /data;, semicolons",
    "directory, /data\u00a0, U+00A0 (NO-BREAK SPACE)",
    "directory, \u200b/data, U+200B (ZERO WIDTH SPACE)"
  })
  void namesTheCauseOfAnAmbiguousValue(String key, String value, String cause) {
    assertThatThrownBy(() -> validateValue(key, value))
        .hasMessageStartingWith(key + "=")
        .hasMessageContaining(cause);
  }

  @Test
  void acceptsUnambiguousUnitsInAnyLetterCase() {
    assertThat(List.of("400mb", "400MB", "400mB"))
        .map(Units::parseBytes)
        .containsOnly(400_000_000L);
    assertThat(List.of("60m", "1H", "3600S"))
        .map(Units::parseNanos)
        .containsOnly(3_600_000_000_000L);
  }

  private Map<String, String> readValues(String text) throws IOException {
    return SettingsFile.readValues(Files.writeString(directory.resolve("settings"), text));
  }

  private static void validateValue(String key, String value) {
    new Settings(Map.of(key, value)).validateValues(List.of(CACHE_SIZE, TIMEOUT, DIRECTORY));
  }
}
