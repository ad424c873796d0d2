package io.seglog.runtime;

/** A timer or registration that its owner can end. Cancelling twice has no effect. */
@FunctionalInterface
public interface Cancellable {
  Cancellable NONE = () -> {};

  void cancel();
}
