package io.seglog.kafka.connection;

import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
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

  private enum State {
    IDLE,
    AWAITING_MEMORY,
    RECEIVING,
    RECEIVING_UNRESERVED
  }

  private final EventLoop eventLoop;
  private final FrameMemory memory;
  private final Runnable stateListener;
  private Account account;
  private Reservation reservation;
  private Cancellable timeout = Cancellable.NONE;
  private State state = State.IDLE;

  FrameGate(EventLoop eventLoop, FrameMemory memory, Runnable stateListener) {
    this.eventLoop = eventLoop;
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
      memory.reserveFrame(reservation, sizeBytes, this::startReceiving);
      stateListener.run();
    }
    return !isAwaitingMemory();
  }

  /** Records that the frame has arrived. Its reservation lasts until {@link #releaseFrame}. */
  void completeFrame() {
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

  private void startReceiving() {
    state = State.RECEIVING;
    timeout = eventLoop.schedule(RESERVATION_TIMEOUT_NANOS, this::expireReservation);
    stateListener.run();
  }

  private void expireReservation() {
    state = State.RECEIVING_UNRESERVED;
    releaseFrame();
    stateListener.run();
  }
}
