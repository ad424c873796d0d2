package io.seglog.runtime;

import io.seglog.protocol.Failures;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host name or IP address, and a port. */
public record Address(String host, int port) {
  private static final Pattern HOST_AND_PORT =
      Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([\\w.-]+)):(\\d{1,5})");

  public Address {
    if (port < 0 || port > 65535) {
      throw new IllegalArgumentException("port=" + port + " must be in [0, 65535]");
    }
  }

  /** Parses {@code HOST:PORT}. An IPv6 address must be in brackets. */
  public static Address parse(String text) {
    Matcher matcher = HOST_AND_PORT.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "address " + Failures.quoteText(text) + " must have the form HOST:PORT");
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return new Address(host, Integer.parseInt(matcher.group(3)));
  }

  /** Parses a comma-separated list, which may be empty. */
  public static List<Address> parseList(String text) {
    return Arrays.stream(text.split(","))
        .filter(item -> !item.isBlank())
        .map(Address::parse)
        .toList();
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
