package io.seglog.runtime.network;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.metrics.Metrics;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the accepted connections of a broker's listeners. Clients above the limit are refused, and
 * brokers never are. A new connection may be from either, so it displaces the oldest unidentified
 * one instead of being refused. Confined to the listeners' loop, except for {@link #releaseClient}
 * and {@link #checkReserve}.
 */
public final class ConnectionLimiter {
  private static final int MIN_HANDSHAKE_RESERVE = 64;
  private static final int HANDSHAKE_RESERVE_DIVISOR = 8;
  private static final int EXHAUSTED_LIMIT_DIVISOR = 4;
  private static final int PRINCIPAL_RESERVE_DIVISOR = 16;
  private static final int RETRY_DELAY_MILLIS = 1000;

  private final int maxClientCount;
  private final BooleanSupplier isMemoryExhausted;
  private final long maxTotalCount;
  private final SequencedSet<Connection> handshakes = new LinkedHashSet<>();
  private final AtomicInteger clientCount = new AtomicInteger();
  private final LongAdder refusalCount;
  private volatile int lastClientLimit;

  /** While {@code isMemoryExhausted} holds, the limit is a quarter of {@code maxClientCount}. */
  public ConnectionLimiter(int maxClientCount, BooleanSupplier isMemoryExhausted, Metrics metrics) {

    this.isMemoryExhausted = isMemoryExhausted;
    this.maxClientCount = maxClientCount;
    lastClientLimit = maxClientCount;
    maxTotalCount =
        (long) maxClientCount
            + Math.max(MIN_HANDSHAKE_RESERVE, maxClientCount / HANDSHAKE_RESERVE_DIVISOR);
    refusalCount =
        metrics.registerCounter(
            "refused_connections", "Connections closed at the limit of connections.max.");
  }

  /** Counts a connection whose peer is not yet known. */
  public void beginHandshake(Connection connection) {
    handshakes.add(connection);
    if (handshakes.size() + clientCount.longValue() > maxTotalCount) {
      refusalCount.increment();
      handshakes.removeFirst().close();
    }
  }

  public void endHandshake(Connection connection) {
    handshakes.remove(connection);
  }

  /** Counts a client until {@link #releaseClient}, or returns why it is refused. */
  public @Nullable Failure admitClient() {
    int limit =
        isMemoryExhausted.getAsBoolean()
            ? Math.ceilDiv(maxClientCount, EXHAUSTED_LIMIT_DIVISOR)
            : maxClientCount;
    lastClientLimit = limit;
    if (clientCount.get() < limit) {
      clientCount.incrementAndGet();
      return null;
    }
    refusalCount.increment();
    return Failures.createOverloaded(
        "the broker has reached its limit of %d client connections, which follows from connections.max and state.bytes"
            .formatted(limit),
        RETRY_DELAY_MILLIS);
  }

  /**
   * Returns why an admitted connection must close if its principal has {@code otherConnectionCount}
   * more. Near the limit, a principal may hold only as many connections as are still free.
   */
  public @Nullable Failure checkReserve(int otherConnectionCount) {
    int limit = lastClientLimit;
    int freeCount = Math.max(0, limit - clientCount.get());
    if (freeCount >= Math.min(limit / PRINCIPAL_RESERVE_DIVISOR, otherConnectionCount)) {
      return null;
    }
    refusalCount.increment();
    return Failures.createOverloaded(
        "the broker is near its limit of %d client connections, and keeps the rest for principals with fewer than %d"
            .formatted(limit, otherConnectionCount),
        RETRY_DELAY_MILLIS);
  }

  public int getClientCount() {
    return clientCount.get();
  }

  public void releaseClient() {
    clientCount.decrementAndGet();
  }
}
