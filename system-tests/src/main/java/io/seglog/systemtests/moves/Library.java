package io.seglog.systemtests.moves;

import io.seglog.systemtests.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A client library and its group protocol. */
enum Library {
  NATIVE,
  JAVA_CLASSIC,
  /** The classic protocol with {@code group.instance.id}. */
  JAVA_STATIC,
  JAVA_CONSUMER,
  LIBRDKAFKA_CLASSIC,
  LIBRDKAFKA_CONSUMER,
  KAFKA_PYTHON,
  AIOKAFKA,
  /** Debian's release 1.22. */
  SARAMA,
  /** Waits 100 ms instead of 2 s after a partition's leader has changed. */
  SARAMA_SHORT_BACKOFF,
  /** Release 1.61.1 or later, which no distribution has. It runs if its program exists. */
  CURRENT_SARAMA;

  /**
   * Returns the program of a library outside the JVM, as {@code dev/check-group-moves} sets it up.
   */
  List<String> getProgram() {
    Path tools = Programs.HOME.resolve(".tools");
    if (this == SARAMA || this == SARAMA_SHORT_BACKOFF) {
      return List.of(tools.resolve("sarama_member").toString());
    }
    if (this == CURRENT_SARAMA) {
      return List.of(tools.resolve("current_sarama_member").toString());
    }
    String environment = this == KAFKA_PYTHON || this == AIOKAFKA ? "python-clients" : "librdkafka";
    Path python = tools.resolve(environment).resolve("bin/python");
    return List.of(
        Files.exists(python) ? python.toString() : "/usr/bin/python3",
        Programs.HOME.resolve("system-tests/src/test/clients/group_member.py").toString());
  }
}
