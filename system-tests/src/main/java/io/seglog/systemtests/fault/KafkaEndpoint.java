package io.seglog.systemtests.fault;

import io.seglog.systemtests.driver.KafkaDriver;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How Kafka clients reach a cluster.
 *
 * @param securityDirectory holds the admin certificate that the clients present; null without TLS
 */
public record KafkaEndpoint(String bootstrap, @Nullable String securityDirectory) {
  public KafkaDriver createDriver(
      Function<KafkaDriver.Role, Map<String, Object>> propertiesByRole) {
    return new KafkaDriver(bootstrap, role -> createConfig(propertiesByRole.apply(role)));
  }

  /** Returns the config of a Java client with {@code properties}. */
  Map<String, Object> createConfig(Map<String, Object> properties) {
    var config = new HashMap<>(properties);
    config.put("bootstrap.servers", bootstrap);
    if (securityDirectory != null) {
      config.put("security.protocol", "SSL");
      config.put("ssl.truststore.type", "PEM");
      config.put("ssl.truststore.location", securityDirectory + "/ca.pem");
      config.put("ssl.keystore.type", "PEM");
      config.put("ssl.keystore.location", securityDirectory + "/admin.pem");
    }
    return config;
  }
}
