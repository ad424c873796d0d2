package io.seglog.runtime.memory;

/** The usage of a {@link MemoryKind} relative to its limits, in ascending order. */
public enum MemoryPressure {
  NORMAL,
  /** New state is refused. Existing state may still grow. */
  FULL,
  /** The growth of existing state is refused too. */
  CRITICAL
}
