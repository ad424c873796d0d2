package io.seglog.benchmarks.comparison;

import java.util.Locale;

/** A server and client pair that the comparison measures. */
enum Contender {
  SEGLOG,
  SEGLOG_KAFKA_CLIENT,
  KAFKA,
  KAFKA_FSYNC,
  PULSAR;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
