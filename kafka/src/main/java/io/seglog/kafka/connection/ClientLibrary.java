package io.seglog.kafka.connection;

import org.apache.kafka.common.requests.ProduceRequest;

/** The client libraries whose behavior some responses take into account. */
public enum ClientLibrary {
  JAVA,
  LIBRDKAFKA,
  /** Its releases before 1.30 send no name, and count as {@link #OTHER}. */
  SARAMA,
  OTHER;

  /** KafkaJS sends no name, so only its newest Produce version tells it from some other clients. */
  public static final int MAX_KAFKAJS_VERSION = 7;

  static final int KAFKAJS_API_VERSIONS_VERSION = 2;

  /** Bindings of librdkafka send their own name, and mention librdkafka in the version. */
  public static ClientLibrary identifyLibrary(String softwareName, String softwareVersion) {
    if (softwareName.equals("apache-kafka-java")) {
      return JAVA;
    }
    if (softwareName.equals("sarama")) {
      return SARAMA;
    }
    boolean librdkafka =
        softwareName.startsWith("confluent-kafka")
            || softwareName.contains("rdkafka")
            || softwareVersion.contains("rdkafka");
    return librdkafka ? LIBRDKAFKA : OTHER;
  }

  /** Returns whether the library is known to recover from every retriable error without loss. */
  public boolean handlesAllRetries() {
    return this == JAVA || this == LIBRDKAFKA;
  }

  public boolean mayBeKafkaJs(ProduceRequest request) {
    return this == OTHER && request.version() <= MAX_KAFKAJS_VERSION;
  }

  /** Returns whether the broker keeps a heap copy of each batch of {@code request} to retry it. */
  public boolean needsBrokerRetries(ProduceRequest request) {
    return request.acks() == 0 || mayBeKafkaJs(request);
  }
}
