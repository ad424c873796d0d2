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
 * <p>That append waits in request memory, or in the socket if it does not fit. It never passes
 * early, because a client that then closes its connection would not repay the debt.
 */
public final class AppendGate {
  private static final Logger LOG = LoggerFactory.getLogger(AppendGate.class);

  /** A frame of up to this size always fits. The connection limit bounds their sum. */
  public static final int GUARANTEED_FRAME_BYTES = 16 << 10;

  /** The connection whose frames pass the gate. Pauses are counted. */
  public interface Source {
    void pauseReading();

    void resumeReading();

    void close();

    /** Returns an empty reservation of {@code request.memory.bytes}. */
    MemoryBudget.Reservation openReservation();
  }

  private record HeldFrame(ByteBuf bytes, Consumer<ByteBuf> handler) {}

  private final Environment environment;
  private final Source source;
  private final ByteQuota quota;
  private @Nullable HeldFrame heldFrame;
  private MemoryBudget.@Nullable Reservation reservation;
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

  /**
   * Returns whether the next frame, whose type is still unknown, may be read. If it would have to
   * wait as an append and does not fit, reading pauses until the quota allows it.
   */
  public boolean admitFrameSize(int sizeBytes) {
    if (sizeBytes <= GUARANTEED_FRAME_BYTES
        || !quota.isSuspended()
        || isBypassed()
        || tryReserveFrame(sizeBytes)) {
      return true;
    }
    pauseReading();
    return false;
  }

  /**
   * Passes {@code frame} to {@code handler} now, or a copy once the quota allows it. Closes the
   * connection if the copy does not fit, which {@link #admitFrameSize} prevents.
   */
  public void admitFrame(ByteBuf frame, Consumer<ByteBuf> handler) {
    if (isBypassed()) {
      handler.accept(frame);
    } else if (!quota.isSuspended()) {
      passFrame(frame, handler);
    } else if (tryReserveFrame(frame.readableBytes())) {
      heldFrame = new HeldFrame(Unpooled.copiedBuffer(frame), handler);
      pauseReading();
    } else {
      LOG.warn(
          "closing a connection above its write.rate: request.memory.bytes cannot hold its append"
              + " of sizeBytes={}",
          frame.readableBytes());
      source.close();
    }
  }

  private boolean isBypassed() {
    return environment.clock().getNanoTime() - bypassEndNanos < 0;
  }

  /** The reservation lasts until {@link #releaseHeldFrame}, which ends every suspension. */
  private boolean tryReserveFrame(int sizeBytes) {
    if (reservation == null) {
      reservation = source.openReservation();
    }
    if (sizeBytes <= Math.max(GUARANTEED_FRAME_BYTES, reservation.getSizeBytes())) {
      reservation.resize(sizeBytes);
      return true;
    }
    return reservation.tryGrowOptionally(sizeBytes - reservation.getSizeBytes());
  }

  private void pauseReading() {
    if (!paused) {
      paused = true;
      source.pauseReading();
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
    if (reservation != null) {
      reservation.release();
      reservation = null;
    }
    if (!paused) {
      return;
    }
    paused = false;
    HeldFrame frame = heldFrame;
    heldFrame = null;
    if (frame != null) {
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
