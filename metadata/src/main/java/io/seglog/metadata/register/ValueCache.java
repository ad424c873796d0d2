package io.seglog.metadata.register;

import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.RegisterValue;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The values that this proposer chose last, from which an update may skip its Prepare (rule 4). */
final class ValueCache {
  private static final long MAX_BYTES = 4 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 320;

  private final SequencedMap<RegisterKey, RegisterValue> valuesByKey = new LinkedHashMap<>();
  private long sizeBytes;

  /** Removes the value, because its next sequence may be used only once. */
  @Nullable RegisterValue takeValue(RegisterKey key) {
    RegisterValue value = valuesByKey.remove(key);
    if (value != null) {
      sizeBytes -= estimateBytes(key, value);
    }
    return value;
  }

  /** {@code key} must be absent. Ignores a tombstone, whose purge ends its ballot. */
  void addValue(RegisterKey key, RegisterValue value) {
    if (value.hasData()) {
      valuesByKey.put(key, value);
      sizeBytes += estimateBytes(key, value);
    }
    while (sizeBytes > MAX_BYTES) {
      Map.Entry<RegisterKey, RegisterValue> eldest = valuesByKey.pollFirstEntry();
      sizeBytes -= estimateBytes(eldest.getKey(), eldest.getValue());
    }
  }

  private static long estimateBytes(RegisterKey key, RegisterValue value) {
    return ENTRY_OVERHEAD_BYTES + 2L * key.getName().length() + value.getData().size();
  }
}
