package io.seglog.cli.command;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** An option value {@code KEY=VALUE}. Unlike a map option, a list of these keeps repeated keys. */
record KeyValue(String key, String value) {
  static final class Converter implements ITypeConverter<KeyValue> {
    @Override
    public KeyValue convert(String text) {
      String[] parts = text.split("=", 2);
      if (parts.length < 2) {
        throw new TypeConversionException("expected KEY=VALUE");
      }
      return new KeyValue(parts[0], parts[1]);
    }
  }
}
