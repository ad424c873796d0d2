package io.seglog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerConfigTest {
  /** Each would start the broker on a new directory, which excludes its real one permanently. */
  @ParameterizedTest
  @ValueSource(strings = {"\"/data\"", "'/data'", "/data # ssd", "~/data", "$HOME/data"})
  void refusesDataDirectoryInShellSyntax(String path) {
    assertThatThrownBy(() -> BrokerConfig.validateSettings(Map.of("data.dir", path)))
        .hasMessageContainingAll("data.dir", "without quotes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"broker:9093", "[::]", "\"broker\"", "broker # first"})
  void refusesAdvertisedHostThatNoPeerCouldResolve(String host) {
    assertThatThrownBy(() -> BrokerConfig.validateSettings(Map.of("advertised.host", host)))
        .hasMessageContainingAll("advertised.host", "without a port");
  }

  @ParameterizedTest
  @ValueSource(strings = {"broker-0.example.com", "10.0.0.1", "::1", "2001:db8::1"})
  void acceptsHostNamesAndAddresses(String host) {
    assertThat(
            BrokerConfig.validateSettings(Map.of("advertised.host", host))
                .getValue(BrokerSettings.ADVERTISED_HOST))
        .isEqualTo(host);
  }

  @Test
  void refusesListOfDataDirectories() {
    assertThatThrownBy(() -> BrokerConfig.validateSettings(Map.of("data.dir", "/disk1,/disk2")))
        .hasMessageContainingAll("data.dir", "one path", "commas");
  }
}
