package io.seglog.client.common;

import io.seglog.runtime.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Settings of a client.
 *
 * @param bootstrapAddresses native addresses of any brokers; the client learns the others
 * @param timeout how long an admin request is retried; 30 seconds by default
 * @param datacenter the data center whose replicas consumers read from; empty for no preference
 * @param security TLS and credentials; null for a cluster without security
 */
public record ClientConfig(
    List<Address> bootstrapAddresses,
    Duration timeout,
    String datacenter,
    @Nullable ClientSecurity security) {
  public ClientConfig {
    bootstrapAddresses = List.copyOf(bootstrapAddresses);
    if (bootstrapAddresses.isEmpty()) {
      throw new IllegalArgumentException("bootstrapAddresses must have at least one HOST:PORT");
    }
    Arguments.checkInterval("timeout", timeout, Duration.ofMillis(1), Duration.ofDays(365));
  }

  /** Parses a comma-separated list of {@code HOST:PORT} addresses. */
  public static ClientConfig of(String bootstrapAddresses) {
    return of(Address.parseList(bootstrapAddresses));
  }

  public static ClientConfig of(List<Address> bootstrapAddresses) {
    return new ClientConfig(bootstrapAddresses, Duration.ofSeconds(30), "", null);
  }

  public ClientConfig withTimeout(Duration timeout) {
    return new ClientConfig(bootstrapAddresses, timeout, datacenter, security);
  }

  public ClientConfig withDatacenter(String datacenter) {
    return new ClientConfig(bootstrapAddresses, timeout, datacenter, security);
  }

  public ClientConfig withSecurity(ClientSecurity security) {
    return new ClientConfig(bootstrapAddresses, timeout, datacenter, security);
  }

  /** Applies {@link ClientSecurity#readFrom}, or throws {@link UncheckedIOException}. */
  public ClientConfig withSecurityFile(Path file) {
    try {
      return withSecurity(ClientSecurity.readFrom(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
