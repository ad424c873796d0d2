package io.seglog.client.common;

/** Checks the arguments of the public API. */
public final class Arguments {
  private Arguments() {}

  /** Throws {@link IllegalArgumentException} unless {@code value} is in the closed interval. */
  public static <T extends Comparable<T>> void checkInterval(
      String name, T value, T minimum, T maximum) {
    if (value.compareTo(minimum) < 0 || value.compareTo(maximum) > 0) {
      throw new IllegalArgumentException(
          "%s=%s must be in [%s, %s]".formatted(name, value, minimum, maximum));
    }
  }
}
