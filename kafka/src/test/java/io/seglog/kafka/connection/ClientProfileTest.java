package io.seglog.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientProfileTest {
  @ParameterizedTest
  @CsvSource({
    "4, 0, apache-kafka-java, 4.4.0, JAVA, false",
    "3, 1, librdkafka, 2.0.2, LIBRDKAFKA, false",
    "3, 1, confluent-kafka-python, 2.13.2, LIBRDKAFKA, false",
    "3, 1, binding, 1.7.0-rdkafka-2.0.2, LIBRDKAFKA, false",
    "3, 0, sarama, 1.43, SARAMA, false",
    "4, 0, kgo, 1.20.0, OTHER, false",
    "4, 1, kafka-python, 2.2.15, UNNAMED, true",
    "0, 0, '', '', UNNAMED, true",
    "2, 1, '', '', UNNAMED, true",
    "2, 0, '', '', KAFKAJS_BOOTSTRAP, true"
  })
  void identifiesLibraryWhateverTheClientId(
      short apiVersion,
      int correlationId,
      String softwareName,
      String softwareVersion,
      ClientLibrary expectedLibrary,
      boolean expectsGateway) {
    var request =
        new ApiVersionsRequestData()
            .setClientSoftwareName(softwareName)
            .setClientSoftwareVersion(softwareVersion);
    for (String clientId : new String[] {"", "sarama", "kafkajs", "aiokafka-0.12", "rdkafka"}) {
      ClientProfile profile =
          ClientProfile.fromHandshake(
              new RequestHeader(ApiKeys.API_VERSIONS, apiVersion, clientId, correlationId),
              request);

      assertThat(profile.getLibrary()).isEqualTo(expectedLibrary);
      assertThat(profile.usesGateway()).isEqualTo(expectsGateway);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "KafkaJS after a sync, SYNC_GROUP, 3, OFFSET_FETCH, 4, true",
    "KafkaJS after a reconnect, HEARTBEAT, 3, OFFSET_FETCH, 4, true",
    "KafkaJS at a commit, METADATA, 6, OFFSET_COMMIT, 5, true",
    "the admin client of KafkaJS, METADATA, 6, OFFSET_FETCH, 4, false",
    "sarama with Version 2.0, SYNC_GROUP, 2, OFFSET_FETCH, 4, false",
    "sarama with Version 2.3, SYNC_GROUP, 3, OFFSET_FETCH, 5, false",
    "kafka-python 2.0, SYNC_GROUP, 1, OFFSET_COMMIT, 2, false"
  })
  void identifiesKafkaJsMemberByRequestVersions(
      String description,
      ApiKeys earlierKey,
      short earlierVersion,
      ApiKeys key,
      short version,
      boolean isKafkaJs) {
    ClientProfile profile =
        ClientProfile.DEFAULT.refineByRequest(
            new RequestHeader(key, version, description, 1), Map.of(earlierKey, earlierVersion));

    assertThat(profile.listsEndOnlyToReset()).isEqualTo(isKafkaJs);
    assertThat(profile.usesGateway()).isTrue();
  }

  @Test
  void connectionWithoutHandshakeUsesGateway() {
    assertThat(ClientProfile.DEFAULT.usesGateway()).isTrue();
  }
}
