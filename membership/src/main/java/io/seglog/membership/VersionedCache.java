package io.seglog.membership;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A derived value that is recomputed by the first read after its source changed, so that a change
 * costs only a version increment. Thread-safe; concurrent readers may each compute the value.
 */
public final class VersionedCache<T> {
  private record Snapshot<T>(long version, T value) {}

  private final LongSupplier sourceVersion;
  private final Supplier<T> computation;
  private volatile @Nullable Snapshot<T> snapshot;

  /** The source must increase {@code sourceVersion} after each change, not before it. */
  public VersionedCache(LongSupplier sourceVersion, Supplier<T> computation) {
    this.sourceVersion = sourceVersion;
    this.computation = computation;
  }

  public T getValue() {
    long version = sourceVersion.getAsLong();
    Snapshot<T> current = snapshot;
    if (current == null || current.version() != version) {
      current = new Snapshot<>(version, computation.get());
      snapshot = current;
    }
    return current.value();
  }
}
