package io.seglog.kafka.connection;

import io.seglog.kafka.connection.FrameMemory.SenderSpeed;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.MemoryBudget.Account;
import io.seglog.runtime.limits.MemoryBudget.Reservation;
import java.util.concurrent.TimeUnit;

/**
 * Leaves a connection's frame in the socket until {@link FrameMemory} can hold it. Once a frame has
 * been read, only a close could free its memory, which loses batches with acks=0.
 */
public final class FrameGate {
  /** A connection can always have a frame of this size, like one read under memory pressure. */
  public static final int GUARANTEED_FRAME_BYTES = 8 << 10;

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

  /** How fast a connection's frames of one size class arrived. */
  private static final class SpeedHistory {
    /** {@link #SLOW_FRAME_SCORE} after a slow frame. Each fast frame adds 1, up to 1. */
    private int speedScore;

    void recordFrame(long durationNanos) {
      speedScore =
          durationNanos <= MAX_FAST_FRAME_NANOS ? Math.min(speedScore + 1, 1) : SLOW_FRAME_SCORE;
    }

    SenderSpeed estimateSpeed() {
      if (speedScore == 0) {
        return SenderSpeed.UNKNOWN;
      }
      return speedScore > 0 ? SenderSpeed.FAST : SenderSpeed.SLOW;
    }
  }

  private final Environment environment;
  private final FrameMemory memory;
  private final Runnable stateListener;
  private Account account;
  private Reservation reservation;
  private Cancellable timeout = Cancellable.NONE;
  private State state = State.IDLE;
  private long receiveStartNanos;

  /** Separate, because a slow sender's other frames can arrive fast. */
  private final SpeedHistory largeFrameHistory = new SpeedHistory();

  private final SpeedHistory otherFrameHistory = new SpeedHistory();
  private SpeedHistory currentHistory = otherFrameHistory;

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
      currentHistory =
          sizeBytes > FrameMemory.MAX_MEDIUM_FRAME_BYTES ? largeFrameHistory : otherFrameHistory;
      memory.reserveFrame(
          account, reservation, sizeBytes, currentHistory.estimateSpeed(), this::startReceiving);
      stateListener.run();
    }
    return !isAwaitingMemory();
  }

  /** Records that the frame has arrived. Its reservation lasts until {@link #releaseFrame}. */
  void completeFrame() {
    if (state == State.RECEIVING || state == State.RECEIVING_UNRESERVED) {
      currentHistory.recordFrame(environment.clock().getNanoTime() - receiveStartNanos);
    }
    timeout.cancel();
    timeout = Cancellable.NONE;
    state = State.IDLE;
  }

  /**
   * Returns whether the completed frame may stay in memory. Only an unreserved large one may not.
   */
  boolean tryRetainFrame(int sizeBytes) {
    if (sizeBytes <= FrameMemory.MAX_SMALL_FRAME_BYTES) {
      releaseFrame();
    }
    return sizeBytes <= FrameMemory.MAX_MEDIUM_FRAME_BYTES
        || memory.tryRetainFrame(reservation, sizeBytes);
  }

  void releaseFrame() {
    memory.releaseFrame(reservation);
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
