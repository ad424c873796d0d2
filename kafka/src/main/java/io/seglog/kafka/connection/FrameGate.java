package io.seglog.kafka.connection;

import io.seglog.kafka.connection.FrameMemory.SenderSpeed;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.MemoryBudget.Account;
import io.seglog.runtime.limits.MemoryBudget.Reservation;
import java.util.concurrent.TimeUnit;

/**
 * Leaves a connection's large frame in the socket until {@link FrameMemory} can hold it. Once a
 * frame has been read, only a close could free its memory, which loses batches with acks=0.
 */
public final class FrameGate {
  /** Like its read buffer, a connection can always have a frame of this size. */
  public static final int GUARANTEED_FRAME_BYTES = 256 << 10;

  /** A frame that is still incomplete then loses its reservation, so that it blocks no other. */
  private static final long RESERVATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long MAX_FAST_FRAME_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** One fast frame proves little, because it may have reached the socket while it waited. */
  private static final int SLOW_FRAME_SCORE = -2;

  private enum State {
    IDLE,
    AWAITING_MEMORY,
    RECEIVING,
    RECEIVING_UNRESERVED
  }

  private final Environment environment;
  private final FrameMemory memory;
  private final Runnable stateListener;
  private Account account;
  private Reservation reservation;
  private Cancellable timeout = Cancellable.NONE;
  private State state = State.IDLE;
  private long receiveStartNanos;

  /** {@link #SLOW_FRAME_SCORE} after a slow frame. Each fast frame adds 1, up to 1. */
  private int speedScore;

  FrameGate(Environment environment, FrameMemory memory, Runnable stateListener) {
    this.environment = environment;
    this.memory = memory;
    this.stateListener = stateListener;
    account = memory.getBudget().createAccount();
    reservation = account.openReservation();
  }

  /** Counts later frames together with those of the principal's other connections. */
  void setPrincipal(String name) {
    account = memory.getBudget().getAccount(name);
  }

  boolean isIdle() {
    return state == State.IDLE;
  }

  boolean isAwaitingMemory() {
    return state == State.AWAITING_MEMORY;
  }

  boolean isReceivingReservedFrame() {
    return state == State.RECEIVING;
  }

  /** Returns whether the next frame may be read. Repeated calls for one frame reserve once. */
  boolean admitFrame(int sizeBytes) {
    if (state == State.IDLE && sizeBytes > GUARANTEED_FRAME_BYTES) {
      releaseFrame();
      reservation = account.openReservation();
      state = State.AWAITING_MEMORY;
      memory.reserveFrame(reservation, sizeBytes, estimateSpeed(), this::startReceiving);
      stateListener.run();
    }
    return !isAwaitingMemory();
  }

  /** Records that the frame has arrived. Its reservation lasts until {@link #releaseFrame}. */
  void completeFrame() {
    if (state == State.RECEIVING || state == State.RECEIVING_UNRESERVED) {
      boolean isFast =
          environment.clock().getNanoTime() - receiveStartNanos <= MAX_FAST_FRAME_NANOS;
      speedScore = isFast ? Math.min(speedScore + 1, 1) : SLOW_FRAME_SCORE;
    }
    timeout.cancel();
    timeout = Cancellable.NONE;
    state = State.IDLE;
  }

  /** Returns whether the completed frame may stay in memory, which a reserved one always may. */
  boolean tryRetainFrame(int sizeBytes) {
    return sizeBytes <= GUARANTEED_FRAME_BYTES || memory.tryRetainFrame(reservation, sizeBytes);
  }

  void releaseFrame() {
    memory.releaseFrame(reservation);
  }

  private SenderSpeed estimateSpeed() {
    if (speedScore == 0) {
      return SenderSpeed.UNKNOWN;
    }
    return speedScore > 0 ? SenderSpeed.FAST : SenderSpeed.SLOW;
  }

  private void startReceiving() {
    receiveStartNanos = environment.clock().getNanoTime();
    state = State.RECEIVING;
    timeout = environment.eventLoop().schedule(RESERVATION_TIMEOUT_NANOS, this::expireReservation);
    stateListener.run();
  }

  private void expireReservation() {
    state = State.RECEIVING_UNRESERVED;
    releaseFrame();
    stateListener.run();
  }
}
