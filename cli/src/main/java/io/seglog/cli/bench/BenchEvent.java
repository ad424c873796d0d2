package io.seglog.cli.bench;

import io.seglog.loadgen.LoadGenerator;
import java.util.List;
import java.util.function.Supplier;

/** A fault or an additional load that starts halfway through a measurement. */
public interface BenchEvent {
  BenchEvent NONE = _ -> List::of;

  /** One result of an event. */
  record Figure(String name, double value, String unit) {}

  /** Causes the event, and may block. The result is called after the measurement has ended. */
  Supplier<List<Figure>> runEvent(LoadGenerator generator);
}
