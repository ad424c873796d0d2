package io.seglog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ConfigurationPageTest {
  private static final Path PAGE =
      Path.of(System.getProperty("seglog.home"), "docs/operating/configuration.md");
  private static final String TABLE_HEADER = "| Key | Default | Meaning |\n|---|---|---|\n";

  @Test
  void listsEverySettingWithItsDefault() throws IOException {
    String page = Files.readString(PAGE);
    String expectedPage =
        page.substring(0, page.indexOf(TABLE_HEADER))
            + TABLE_HEADER
            + BrokerConfig.ALL_SETTINGS.stream()
                .map(ConfigurationPageTest::formatRow)
                .collect(Collectors.joining());
    if (Boolean.getBoolean("seglog.update.docs")) {
      Files.writeString(PAGE, expectedPage);
    }
    assertThat(PAGE)
        .as("run this test with -Dseglog.update.docs=true to update the page")
        .hasContent(expectedPage);
  }

  private static String formatRow(Setting<?> setting) {
    String defaultValue =
        setting.defaultValue().isEmpty() || BrokerSettings.REQUIRED.contains(setting)
            ? ""
            : "`" + setting.defaultValue() + "`";
    return "| `%s` | %s | %s |\n".formatted(setting.key(), defaultValue, setting.description());
  }
}
