package io.seglog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.kafka.connection.ClientNetwork;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.runtime.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingSourcesTest {
  private static final Map<String, String> REQUIRED_VARIABLES =
      Map.of("SEGLOG_BROKER_ID", "1", "SEGLOG_CLUSTER_ID", "c", "SEGLOG_DATA_DIR", "data");

  @Test
  void appliesPrecedenceAndIgnoresServiceVariables(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("broker.properties");
    Files.writeString(file, "broker.id=1\nrack=a\nport=7\ndata.dir=d\ncores=2\ndatacenter=x");
    var environment =
        Map.of(
            "SEGLOG_BROKER_ID", "2",
            "SEGLOG_RACK", "b",
            "SEGLOG_DATACENTER", "",
            "SEGLOG_PORT", "tcp://127.0.0.1:9093",
            "SEGLOG_SERVICE_HOST", "127.0.0.1",
            "SEGLOG_JAVA_OPTIONS", "-Xmx1g");
    assertThat(
            new SettingSources(file, environment, List.of("Broker.Id = 3", "cores=")).readValues())
        .isEqualTo(
            Map.of(
                "broker.id",
                "3",
                "rack",
                "b",
                "port",
                "7",
                "datacenter",
                "x",
                "data.dir",
                directory.resolve("d").toString()));
  }

  @Test
  void namesInvalidVariable() {
    var sources = new SettingSources(null, Map.of("SEGLOG_KAFKA_PORT", "x"), List.of());
    assertThatThrownBy(sources::readValues)
        .hasMessageContainingAll("kafka.port", "environment variable SEGLOG_KAFKA_PORT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          port=x | (from --set)
          hunter2 | KEY=VALUE
          password=hunter2 | unknown configuration key
          security.oauth.jwks=http://user:hunter2@127.0.0.1/keys | security.oauth.jwks is invalid
          security.oauth.jwks=https://127.0.0.1/a b?key=hunter2 | security.oauth.jwks is invalid
          broker.id= | must set broker.id
          kafka.listeners=127.0.0.2:1 | expected NAME=HOST:PORT
          kafka.listeners=a=127.0.0.2:0 | ports from 1
          kafka.listeners=a=127.0.0.2:1,A=127.0.0.2:2 | different name
          kafka.listeners=a=0.0.0.0:1 | wildcard address
          kafka.listeners=a=0.0.0.0:1/b:1 | authentication is off
          kafka.listeners=a=0.0.0.0:9092/b:1 | but kafka.port binds
          kafka.listeners=a=127.0.0.2:1/b:1,c=127.0.0.2:2/B:1 | both advertise
          """)
  void refusesInvalidAssignment(String assignment, String expectedMessage) {
    assertThatThrownBy(() -> loadSettings(assignment))
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void refusesListenersThatExceedGossipLimit() {
    assertThatThrownBy(() ->
            loadSettings(
                "advertised.host=" + "a".repeat(200),
                "kafka.listeners=a=127.0.0.2:1/" + "h".repeat(230) + ":1"))
        .hasMessageContainingAll("advertised.host", "kafka.listeners", "above the limit of 450");
  }

  @Test
  void advertisesOnlyAddressOfRequestedListener() throws IOException {
    BrokerInfo broker =
        BrokerConfig.createBrokerInfo(loadSettings("kafka.listeners=Outer=127.0.0.2:1/b:443"), 1);
    assertThat(ClientNetwork.DEFAULT.findBrokerInfo(broker)).isSameAs(broker);
    assertThat(new ClientNetwork("outer").findBrokerInfo(broker))
        .extracting(BrokerInfo::getHost, BrokerInfo::getKafkaPort)
        .containsExactly("b", 443);
    assertThat(new ClientNetwork("other").findBrokerInfo(broker)).isNull();
  }

  private static Settings loadSettings(String... assignments) throws IOException {
    return BrokerConfig.loadSettings(
        new SettingSources(null, REQUIRED_VARIABLES, List.of(assignments)));
  }
}
