package io.seglog.runtime.config;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsFilesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "rack=r#1\nseeds=a:1\n",
        "\uFEFFrack=r#1\r\n\r\nseeds=a:1",
        "# comment\n  Rack = r#1  # comment\n! comment\n\tSEEDS : a:1 \n",
        "rack=\"r#1\"\rseeds='a:1'\u00A0"
      })
  void parsesEquivalentForms(String text) {
    assertThat(SettingsFiles.parseText(text)).isEqualTo(Map.of("rack", "r#1", "seeds", "a:1"));
  }

  @Test
  void rejectsDuplicateKeyAndMissingSeparator() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SettingsFiles.parseText("port=1\n\nPort=2"))
        .withMessage("line 3 repeats the key \"port\"");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SettingsFiles.parseText("port"))
        .withMessage("line 1 must have the form key=value");
  }

  @Test
  void rejectsOtherEncoding(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("broker.properties"), "port=1", UTF_16);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SettingsFiles.read(file))
        .withMessageContaining("broker.properties is not valid UTF-8");
  }

  @Test
  void rejectsUnknownKeyAndInvalidValue() {
    List<Setting<?>> settings = List.of(Setting.ofInteger("port", 1, 1, 9, ""));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SettingsFiles.validate(Map.of("prot", "1"), settings))
        .withMessage("unknown key \"prot\"; the valid keys are port");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SettingsFiles.validate(Map.of("port", "10"), settings))
        .withMessageContaining("port=\"10\"");
  }
}
