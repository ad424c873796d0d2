package io.seglog.security;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.MalformedDataException;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.MemoryBudget;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the write quota to the append frames of one connection. Reading pauses only when an
 * append arrives too early, so other requests before it are served without delay.
 *
 * <p>That append waits in request memory. If it does not fit, it passes at once, and the connection
 * then waits for its cost too, which keeps the rate.
 */
public final class AppendGate {
  private static final Logger LOG = LoggerFactory.getLogger(AppendGate.class);

  /** The connection whose frames pass the gate. Pauses are counted. */
  public interface Source {
    void pauseReading();

    void resumeReading();

    void close();

    /** Returns an empty reservation of {@code request.memory.bytes}. */
    MemoryBudget.Reservation openReservation();
  }

  private record HeldFrame(
      ByteBuf bytes, Consumer<ByteBuf> handler, MemoryBudget.Reservation reservation) {}

  private final Environment environment;
  private final Source source;
  private final ByteQuota quota;
  private @Nullable HeldFrame heldFrame;
  private boolean paused;
  private long bypassEndNanos;

  public AppendGate(Environment environment, Principal principal, Source source) {
    this(
        environment,
        resumeListener -> principal.openWriteQuota(environment, () -> null, resumeListener),
        source);
  }

  /** {@code openQuota} takes the listener for the end of a suspension. */
  AppendGate(Environment environment, Function<Runnable, ByteQuota> openQuota, Source source) {
    this.environment = environment;
    this.source = source;
    bypassEndNanos = environment.clock().getNanoTime();
    quota = openQuota.apply(this::releaseHeldFrame);
  }

  /** Returns the time for which the client should send no append. */
  public int getDelayMillis() {
    return quota.getDelayMillis();
  }

  /** Passes {@code frame} to {@code handler} now, or a copy once the quota allows it. */
  public void admitFrame(ByteBuf frame, Consumer<ByteBuf> handler) {
    if (environment.clock().getNanoTime() - bypassEndNanos < 0) {
      handler.accept(frame);
    } else if (quota.isSuspended()) {
      holdOrPassFrame(frame, handler);
      paused = true;
      source.pauseReading();
    } else {
      passFrame(frame, handler);
    }
  }

  private void holdOrPassFrame(ByteBuf frame, Consumer<ByteBuf> handler) {
    MemoryBudget.Reservation reservation = source.openReservation();
    if (reservation.tryGrowOptionally(frame.readableBytes())) {
      heldFrame = new HeldFrame(Unpooled.copiedBuffer(frame), handler, reservation);
    } else {
      passFrame(frame, handler);
    }
  }

  private void passFrame(ByteBuf frame, Consumer<ByteBuf> handler) {
    quota.chargeBytes(frame.readableBytes());
    handler.accept(frame);
  }

  /** Releases the waiting frame, and neither delays nor counts frames for {@code durationNanos}. */
  public void bypassQuota(long durationNanos) {
    bypassEndNanos = environment.clock().getNanoTime() + durationNanos;
    releaseHeldFrame();
  }

  /** Handles the waiting frame, if any, and resumes reading, whatever the quota says. */
  public void releaseHeldFrame() {
    if (!paused) {
      return;
    }
    paused = false;
    HeldFrame frame = heldFrame;
    heldFrame = null;
    if (frame != null) {
      frame.reservation().release();
      try {
        passFrame(frame.bytes(), frame.handler());
      } catch (MalformedDataException e) {
        LOG.warn("closing a connection that sent a malformed append: {}", e.getMessage());
        source.close();
      }
    }
    source.resumeReading();
  }
}
