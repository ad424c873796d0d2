package io.seglog.metadata.register;

import io.seglog.protocol.message.Ballot;
import io.seglog.runtime.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Issues unique, increasing ballots. The counter advances with the clock, so that the first ballot
 * of an idle proposer usually exceeds the promises that it has not seen. Safety needs no clock.
 */
final class BallotGenerator {
  private final Clock clock;
  private final Ballot identity;
  private long counter;
  private long counterNanos;

  BallotGenerator(Clock clock, long incarnation, int loopIndex) {
    this.clock = clock;
    identity = Ballot.newBuilder().setIncarnation(incarnation).setLoopIndex(loopIndex).build();
    counter = TimeUnit.MILLISECONDS.toMicros(Math.max(0, clock.getEpochMillis()));
    counterNanos = clock.getNanoTime();
  }

  Ballot generateBallot() {
    advanceCounter();
    return identity.toBuilder().setCounter(++counter).build();
  }

  /** Makes all later ballots exceed {@code ballot}. */
  void observeBallot(Ballot ballot) {
    advanceCounter();
    counter = Math.max(counter, ballot.getCounter());
  }

  private void advanceCounter() {
    long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(clock.getNanoTime() - counterNanos);
    counter += elapsedMicros;
    counterNanos += TimeUnit.MICROSECONDS.toNanos(elapsedMicros);
  }
}
