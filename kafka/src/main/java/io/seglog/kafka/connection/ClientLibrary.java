package io.seglog.kafka.connection;

import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;

/** The definition of each client library. {@link ClientProfile} has their behaviors. */
enum ClientLibrary {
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
  KAFKAJS_BOOTSTRAP,

  /** The connection on which a KafkaJS consumer has joined its group or commits. */
  KAFKAJS_MEMBER;

  static final int KAFKAJS_API_VERSIONS_VERSION = 2;
  static final int KAFKAJS_PRODUCE_VERSION = 7;
  static final int KAFKAJS_TRANSACTION_VERSION = 1;
  static final int KAFKAJS_FIND_COORDINATOR_VERSION = 2;

  private static final String KAFKA_PYTHON_NAME = "kafka-python";
  private static final int KAFKAJS_MEMBERSHIP_VERSION = 3;
  private static final int KAFKAJS_OFFSET_FETCH_VERSION = 4;
  private static final int KAFKAJS_OFFSET_COMMIT_VERSION = 5;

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
      case "", KAFKA_PYTHON_NAME -> UNNAMED;
      // Bindings of librdkafka send their own name, and mention librdkafka in the version.
      default ->
          name.startsWith("confluent-kafka")
                  || name.contains("rdkafka")
                  || request.clientSoftwareVersion().contains("rdkafka")
              ? LIBRDKAFKA
              : OTHER;
    };
  }

  /**
   * Returns whether a request without a software name is of a KafkaJS member. No other known
   * library has its OffsetCommit version, or combines its OffsetFetch version with that of its
   * SyncGroup and Heartbeat.
   */
  static boolean isKafkaJsMember(RequestHeader header, Map<ApiKeys, Short> versionsByApi) {
    return switch (header.apiKey()) {
      case OFFSET_COMMIT -> header.apiVersion() == KAFKAJS_OFFSET_COMMIT_VERSION;
      case OFFSET_FETCH ->
          header.apiVersion() == KAFKAJS_OFFSET_FETCH_VERSION
              && Stream.of(ApiKeys.SYNC_GROUP, ApiKeys.HEARTBEAT)
                  .map(versionsByApi::get)
                  .anyMatch(version -> version != null && version == KAFKAJS_MEMBERSHIP_VERSION);
      default -> false;
    };
  }
}
