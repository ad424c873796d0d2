package io.seglog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.config.Setting;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Gives each setting values that mix the syntaxes of all, by a variable or by {@code --set}. */
class SettingsFuzzTest {
  private static final int ROUND_COUNT = Integer.getInteger("seglog.fuzz.rounds", 3000);
  private static final Map<String, String> REQUIRED_VARIABLES =
      Map.of("SEGLOG_BROKER_ID", "1", "SEGLOG_CLUSTER_ID", "c", "SEGLOG_DATA_DIR", "/data");
  private static final List<String> TOKENS =
      List.of(
          "0",
          "1",
          "-",
          ".",
          "9092",
          "65536",
          "9223372036854775807",
          "1e99",
          "ms",
          "d",
          "M",
          "TiB",
          "true",
          "a=",
          "a=127.0.0.1:1",
          "127.0.0.1",
          "[::1]",
          "[",
          ":",
          "/",
          ",",
          " ",
          "https://",
          "%",
          "@",
          "\0",
          "\n",
          "\u00a0",
          "\ud800");

  private final SplittableRandom random = new SplittableRandom(Long.getLong("simulation.seed", 1));

  @Test
  void loadsValueOrNamesItsKey() throws IOException {
    for (int round = 0; round < 5 * ROUND_COUNT; round++) {
      Setting<?> setting =
          round % 5 == 0
              ? BrokerSettings.KAFKA_LISTENERS
              : BrokerConfig.ALL_SETTINGS.get(random.nextInt(BrokerConfig.ALL_SETTINGS.size()));
      String value =
          random
              .ints(random.nextInt(6), 0, TOKENS.size())
              .mapToObj(TOKENS::get)
              .collect(Collectors.joining());
      var variables = new HashMap<>(REQUIRED_VARIABLES);
      boolean usesVariable = random.nextBoolean();
      if (usesVariable) {
        variables.put(SettingSources.formatVariableName(setting), value);
      }
      List<String> assignments = usesVariable ? List.of() : List.of(setting.key() + "=" + value);
      try {
        // BrokerConfig.loadSettings would also resolve the random host names.
        var sources = new SettingSources(null, variables, assignments);
        assertThat(BrokerConfig.validateSettings(sources.readValues()).getValue(setting))
            .isNotNull();
      } catch (IllegalArgumentException e) {
        assertThat(e.getMessage())
            .as("the error for value=%s", value)
            .containsAnyOf(setting.key(), BrokerSettings.ADVERTISED_HOST.key());
      }
    }
  }
}
