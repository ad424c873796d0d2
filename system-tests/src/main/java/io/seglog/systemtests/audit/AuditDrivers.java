package io.seglog.systemtests.audit;

import io.seglog.client.common.ClientConfig;
import io.seglog.systemtests.driver.KafkaDriver;
import io.seglog.systemtests.driver.NativeDriver;
import io.seglog.systemtests.fault.KafkaEndpoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The client settings of the audit. Its readers are spread over the three data centers. */
final class AuditDrivers {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);

  private static final int MAX_POLL_RECORD_COUNT = 20_000;

  private AuditDrivers() {}

  static NativeDriver createNativeDriver(ClientConfig config) {
    return new NativeDriver(config.withTimeout(REQUEST_TIMEOUT).withDatacenter("dc0"));
  }

  static KafkaDriver createKafkaDriver(KafkaEndpoint endpoint) {
    return endpoint.createDriver(AuditDrivers::createProperties);
  }

  private static Map<String, Object> createProperties(KafkaDriver.Role role) {
    var properties =
        new HashMap<String, Object>(
            switch (role) {
              case ADMIN, WRITER -> Map.of();
              case READER ->
                  Map.of("client.rack", "dc1", "max.poll.records", MAX_POLL_RECORD_COUNT);
              case CLASSIC_MEMBER ->
                  Map.of("session.timeout.ms", 10_000, "max.poll.records", MAX_POLL_RECORD_COUNT);
              case CONSUMER_MEMBER ->
                  Map.of("client.rack", "dc2", "max.poll.records", MAX_POLL_RECORD_COUNT);
            });
    properties.put("request.timeout.ms", (int) REQUEST_TIMEOUT.toMillis());
    properties.put("default.api.timeout.ms", 2 * (int) REQUEST_TIMEOUT.toMillis());
    return properties;
  }
}
