package io.seglog.protocol.record;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A named attribute of a record. A record may have several headers with the same key. */
@SuppressWarnings("ArrayRecordComponent") // Avoids a copy; equals and hashCode use the content.
public record RecordHeader(String key, byte @Nullable [] value) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RecordHeader header
        && key.equals(header.key)
        && Arrays.equals(value, header.value);
  }

  @Override
  public int hashCode() {
    return 31 * key.hashCode() + Arrays.hashCode(value);
  }
}
