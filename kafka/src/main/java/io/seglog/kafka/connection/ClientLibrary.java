package io.seglog.kafka.connection;

/** The client libraries whose behavior some responses take into account. */
public enum ClientLibrary {
  JAVA,
  LIBRDKAFKA,
  OTHER;

  /** Bindings of librdkafka send their own name, and mention librdkafka in the version. */
  public static ClientLibrary identifyLibrary(String softwareName, String softwareVersion) {
    if (softwareName.equals("apache-kafka-java")) {
      return JAVA;
    }
    boolean librdkafka =
        softwareName.startsWith("confluent-kafka")
            || softwareName.contains("rdkafka")
            || softwareVersion.contains("rdkafka");
    return librdkafka ? LIBRDKAFKA : OTHER;
  }
}
