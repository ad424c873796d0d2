package io.seglog.server;

import io.seglog.protocol.message.KafkaEndpoint;
import io.seglog.runtime.Address;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An entry of {@code kafka.listeners}: a Kafka listener besides the one on {@code kafka.port}. */
public record NamedListener(String name, Address bindAddress, Address advertisedAddress) {
  private static final Pattern ENTRY = Pattern.compile("([\\w-]{1,32})\\s*=([^/]+)(?:/([^/]+))?");

  /** Parses NAME=BIND_ADDRESS[/ADVERTISED_ADDRESS],... */
  static List<NamedListener> parseList(String text) {
    List<NamedListener> listeners =
        Arrays.stream(text.split(","))
            .filter(entry -> !entry.isBlank())
            .map(NamedListener::parseEntry)
            .toList();
    if (listeners.stream().map(NamedListener::name).distinct().count() < listeners.size()) {
      throw new IllegalArgumentException("each listener needs a different name");
    }
    return listeners;
  }

  void requireNoConflict(NamedListener other) {
    Address otherAddress = other.bindAddress;
    if (bindAddress.port() == otherAddress.port()
        && (bindAddress.host().equalsIgnoreCase(otherAddress.host())
            || BrokerConfig.isWildcardHost(bindAddress.host())
            || BrokerConfig.isWildcardHost(otherAddress.host()))) {
      throw new IllegalArgumentException(
          "kafka.listeners: %s binds %s, but %s binds %s"
              .formatted(name, bindAddress, other.name, otherAddress));
    }
    if (advertisedAddress.toString().equalsIgnoreCase(other.advertisedAddress.toString())) {
      throw new IllegalArgumentException(
          "kafka.listeners: %s and %s both advertise %s"
              .formatted(name, other.name, advertisedAddress));
    }
  }

  KafkaEndpoint toEndpoint() {
    return KafkaEndpoint.newBuilder()
        .setListenerName(name)
        .setHost(advertisedAddress.host())
        .setPort(advertisedAddress.port())
        .build();
  }

  private static NamedListener parseEntry(String entry) {
    Matcher matcher = ENTRY.matcher(entry.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected NAME=HOST:PORT or NAME=HOST:PORT/ADVERTISED_HOST:PORT, separated by commas");
    }
    String name = matcher.group(1).toLowerCase(Locale.ROOT);
    Address bindAddress = Address.parse(matcher.group(2));
    Address advertised = matcher.group(3) == null ? bindAddress : Address.parse(matcher.group(3));
    if (bindAddress.port() == 0 || advertised.port() == 0) {
      throw new IllegalArgumentException("listener " + name + " needs ports from 1 to 65535");
    }
    if (BrokerConfig.isWildcardHost(advertised.host())) {
      throw new IllegalArgumentException(
          "clients cannot connect to the wildcard address of listener %s; add /ADVERTISED_HOST:PORT"
              .formatted(name));
    }
    return new NamedListener(name, bindAddress, advertised);
  }
}
