package io.seglog.simulation.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import io.seglog.simulation.cluster.Sampler;
import java.util.Arrays;
import java.util.List;

/**
 * Generates damaged bytes and random messages.
 *
 * @param knownMessages mostly replace random messages of their types, so that requests name
 *     existing objects
 */
public record FuzzInputs(Sampler sampler, List<Message> knownMessages) {
  public static final int ROUND_COUNT = Integer.getInteger("seglog.fuzz.rounds", 3000);
  static final String FUZZED_TOPIC = "fuzzed";
  static final List<String> STRINGS =
      List.of(
          FUZZED_TOPIC,
          FUZZED_TOPIC,
          FUZZED_TOPIC,
          "",
          "consumer",
          "retention.ms",
          "1",
          "(\n",
          "x".repeat(300));
  static final List<Long> NUMBERS =
      List.of(
          0L,
          0L,
          0L,
          0L,
          1L,
          1L,
          -1L,
          -1L,
          2L,
          -2L,
          10_000L,
          (long) Integer.MAX_VALUE,
          (long) Integer.MIN_VALUE,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  private static final List<Integer> BOUNDARY_BYTES =
      List.of(0, 0, 0, 1, 2, 3, 4, 0x7f, 0x80, 0xff);
  private static final int MAX_DEPTH = 6;

  public FuzzInputs(Sampler sampler) {
    this(sampler, List.of());
  }

  /** Returns a truncated or extended copy of {@code bytes}, or one with up to three other bytes. */
  public byte[] mutateBytes(byte[] bytes) {
    if (sampler.drawBoolean(0.2)) {
      return Arrays.copyOf(bytes, sampler.drawInteger(0, bytes.length + 8));
    }
    byte[] mutated = bytes.clone();
    for (int count = sampler.drawInteger(1, 3); count > 0; count--) {
      mutated[sampler.random().nextInt(mutated.length)] = (byte) drawByte();
    }
    return mutated;
  }

  int drawByte() {
    return sampler.drawBoolean(0.5)
        ? sampler.drawElement(BOUNDARY_BYTES)
        : sampler.drawInteger(0, 0xff);
  }

  /** Returns a well-formed message of the type of {@code prototype}. */
  public Message drawMessage(Message prototype) {
    return drawMessage(prototype.newBuilderForType(), 0);
  }

  private Message drawMessage(Message.Builder builder, int depth) {
    List<Message> candidates =
        knownMessages.stream()
            .filter(known -> known.getDescriptorForType().equals(builder.getDescriptorForType()))
            .toList();
    if (!candidates.isEmpty() && sampler.drawBoolean(0.8)) {
      return sampler.drawElement(candidates);
    }
    if (depth < MAX_DEPTH) {
      for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
        if (field.getRealContainingOneof() == null && sampler.drawBoolean(0.7)) {
          fillField(builder, field, depth);
        }
      }
      for (OneofDescriptor oneof : builder.getDescriptorForType().getRealOneofs()) {
        if (sampler.drawBoolean(0.95)) {
          fillField(builder, sampler.drawElement(oneof.getFields()), depth);
        }
      }
    }
    return builder.build();
  }

  private void fillField(Message.Builder builder, FieldDescriptor field, int depth) {
    if (field.isRepeated()) {
      for (int count = sampler.drawInteger(0, 3); count > 0; count--) {
        builder.addRepeatedField(field, drawValue(builder, field, depth));
      }
    } else {
      builder.setField(field, drawValue(builder, field, depth));
    }
  }

  private Object drawValue(Message.Builder builder, FieldDescriptor field, int depth) {
    long number = sampler.drawElement(NUMBERS);
    return switch (field.getJavaType()) {
      case BOOLEAN -> sampler.drawBoolean(0.5);
      case INT -> (int) number;
      case LONG -> number;
      case FLOAT -> number == 2 ? Float.NaN : (float) number;
      case DOUBLE -> number == 2 ? Double.NaN : (double) number;
      case STRING -> sampler.drawElement(STRINGS);
      case BYTE_STRING -> ByteString.copyFrom(mutateBytes(new byte[sampler.drawInteger(1, 32)]));
      // The last index is a value that the schema does not define.
      case ENUM -> {
        var values = field.getEnumType().getValues();
        int index = sampler.drawInteger(0, values.size());
        yield index < values.size()
            ? values.get(index)
            : field.getEnumType().findValueByNumberCreatingIfUnknown(1000);
      }
      case MESSAGE -> drawMessage(builder.newBuilderForField(field), depth + 1);
    };
  }
}
