package io.seglog.metadata.register;

import com.google.protobuf.ByteString;
import java.util.Optional;

/**
 * Computes a register's next value, and the caller's result. An update may call it several times,
 * also with an outdated value or with one that an earlier call returned. It must therefore have no
 * side effect, and recognize its own change if that is not idempotent. The caller gets the result
 * of the last call, once that call's value is chosen.
 */
@FunctionalInterface
public interface RegisterFunction<R> {
  /** Leaves the value unchanged, and returns it. */
  RegisterFunction<Optional<ByteString>> IDENTITY = value -> new Change<>(value, value);

  /**
   * An empty {@code value} deletes the register. Regardless of {@code workClass}, the growth of an
   * existing value may use the reserve, and no limit refuses a value that does not grow.
   */
  record Change<R>(Optional<ByteString> value, R result, WorkClass workClass) {
    public Change(Optional<ByteString> value, R result) {
      this(value, result, WorkClass.GROW);
    }
  }

  /** {@code value} is empty if the register is absent. */
  Change<R> computeChange(Optional<ByteString> value);
}
