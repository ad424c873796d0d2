package io.seglog.systemtests.audit;

import io.seglog.client.common.ClientConfig;
import io.seglog.systemtests.driver.KafkaDriver;
import io.seglog.systemtests.driver.NativeDriver;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The client settings of the audit. Its readers are spread over the three data centers. */
final class AuditDrivers {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);

  private static final int MAX_POLL_RECORD_COUNT = 20_000;

  private AuditDrivers() {}

  static NativeDriver createNativeDriver(ClientConfig config) {
    return new NativeDriver(config.withTimeout(REQUEST_TIMEOUT).withDatacenter("dc0"));
  }

  /** With a {@code securityDirectory}, the clients present its admin certificate. */
  static KafkaDriver createKafkaDriver(String bootstrap, @Nullable String securityDirectory) {
    return new KafkaDriver(bootstrap, role -> createProperties(role, securityDirectory));
  }

  private static Map<String, Object> createProperties(
      KafkaDriver.Role role, @Nullable String securityDirectory) {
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
    if (securityDirectory != null) {
      properties.put("security.protocol", "SSL");
      properties.put("ssl.truststore.type", "PEM");
      properties.put("ssl.truststore.location", securityDirectory + "/ca.pem");
      properties.put("ssl.keystore.type", "PEM");
      properties.put("ssl.keystore.location", securityDirectory + "/admin.pem");
    }
    return properties;
  }
}
