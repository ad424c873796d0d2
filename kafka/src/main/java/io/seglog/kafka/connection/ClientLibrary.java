package io.seglog.kafka.connection;

import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;

/** The definition of each client library. {@link ClientProfile} has their behaviors. */
public enum ClientLibrary {
  JAVA,
  LIBRDKAFKA,
  SARAMA,

  /** Any other library that sends a software name, such as franz-go. */
  OTHER,

  /**
   * KafkaJS, aiokafka, kafka-go, kafka-python, and sarama before 1.30 or, before 1.46, with a
   * {@code Version} below 2.4.
   */
  UNNAMED,

  /** The first connection of a KafkaJS client. Its others send no ApiVersions request. */
  KAFKAJS_BOOTSTRAP;

  public static final int MAX_KAFKAJS_VERSION = 7;

  private static final int KAFKAJS_API_VERSIONS_VERSION = 2;

  static ClientLibrary identifyLibrary(RequestHeader header, ApiVersionsRequestData request) {
    // Java 2.0 sends the same version, but numbers an application's request before it connects.
    if (header.apiVersion() == KAFKAJS_API_VERSIONS_VERSION && header.correlationId() == 0) {
      return KAFKAJS_BOOTSTRAP;
    }
    String name = request.clientSoftwareName();
    return switch (name) {
      case "apache-kafka-java" -> JAVA;
      case "sarama" -> SARAMA;
      // kafka-python 2 names itself only on its first connection, and all must get one route.
      case "", "kafka-python" -> UNNAMED;
      // Bindings of librdkafka send their own name, and mention librdkafka in the version.
      default ->
          name.startsWith("confluent-kafka")
                  || name.contains("rdkafka")
                  || request.clientSoftwareVersion().contains("rdkafka")
              ? LIBRDKAFKA
              : OTHER;
    };
  }

  public boolean handlesAllRetries() {
    return this == JAVA || this == LIBRDKAFKA;
  }

  public boolean mayBeKafkaJs(ProduceRequest request) {
    return !handlesAllRetries() && this != SARAMA && request.version() <= MAX_KAFKAJS_VERSION;
  }

  public boolean needsBrokerRetries(ProduceRequest request) {
    return request.acks() == 0
        || mayBeKafkaJs(request)
        || this == UNNAMED
        || this == KAFKAJS_BOOTSTRAP;
  }
}
