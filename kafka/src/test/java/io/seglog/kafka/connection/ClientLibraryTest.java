package io.seglog.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientLibraryTest {
  @ParameterizedTest
  @CsvSource({
    "apache-kafka-java, 4.4.0, JAVA",
    "librdkafka, 2.0.2, LIBRDKAFKA",
    "binding, 1.7.0-rdkafka-2.0.2, LIBRDKAFKA",
    "sarama, 1.43, SARAMA",
    "aiokafka, 0.12, OTHER"
  })
  void identifiesLibraryBehindBinding(String name, String version, ClientLibrary expected) {
    assertThat(ClientLibrary.identifyLibrary(name, version)).isEqualTo(expected);
  }
}
