package io.seglog.simulation;

import io.seglog.history.Violation;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * Runs a seed, and describes the first wrong answer that a client received. Crashes and stalls do
 * not count. Its signature has only JDK types, so it can be called across class loaders.
 */
public final class SafetyViolationFinder implements LongFunction<Optional<String>> {
  @Override
  public Optional<String> apply(long seed) {
    return new Simulation(seed)
        .runSimulation().violations().stream()
            .filter(violation -> violation.kind() != Violation.Kind.UNAVAILABLE)
            .filter(violation -> violation.kind() != Violation.Kind.UNEXPECTED_FAILURE)
            .findFirst()
            .map(violation -> "seed " + seed + ": " + violation.getSummary());
  }

  /** Finds the wrong answers of {@code classLoader}'s code on seeds that the real code passes. */
  @SuppressWarnings("unchecked") // It is a copy of this class.
  static LongFunction<Optional<String>> createMutantFinder(ClassLoader classLoader)
      throws ReflectiveOperationException {
    LongFunction<Optional<String>> mutant =
        classLoader
            .loadClass(SafetyViolationFinder.class.getName())
            .asSubclass(LongFunction.class)
            .getConstructor()
            .newInstance();
    return seed ->
        mutant.apply(seed).filter(_ -> new SafetyViolationFinder().apply(seed).isEmpty());
  }
}
