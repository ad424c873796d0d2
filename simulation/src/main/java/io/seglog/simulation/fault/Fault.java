package io.seglog.simulation.fault;

/** An injected fault: what it hit, and the action that ends it. */
record Fault(Object description, Runnable reversal) {
  /** A fault that the cluster's state or the fault budget did not allow. */
  static final Fault SKIPPED = ofIrreversible("skipped");

  static Fault ofIrreversible(Object description) {
    return new Fault(description, () -> {});
  }
}
