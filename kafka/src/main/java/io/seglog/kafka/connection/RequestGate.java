package io.seglog.kafka.connection;

import io.seglog.runtime.EventLoop;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.limits.MemoryBudget.Reservation;
import io.seglog.runtime.limits.MemoryBudget.Threshold;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits the requests of one connection to {@code request.memory.bytes}. One that does not fit
 * waits undecoded and without a reservation, while the connection reads nothing else.
 */
final class RequestGate {
  /** Leaves memory for other principals, and for building the responses of admitted requests. */
  private static final Threshold ONLY_REQUEST = new Threshold(7 / 8.0, 5 / 8.0);

  /** Lower, so that a connection without unanswered requests is served first. */
  private static final Threshold PIPELINED_REQUEST = new Threshold(6 / 8.0, 3 / 8.0);

  /** The largest request that is admitted beyond the thresholds. */
  private static final int GUARANTEED_HEAP_BYTES = 16 << 10;

  /** The largest Produce that is admitted up to {@link #SMALL_PRODUCE}. */
  private static final int MAX_SMALL_PRODUCE_HEAP_BYTES = 256 << 10;

  /** Above the limit, so that appends continue while other requests fill it. */
  private static final Threshold SMALL_PRODUCE = new Threshold(3 / 2.0, 1);

  /** Leaves room above {@link #SMALL_PRODUCE} for one request that has waited. */
  private static final Threshold STARVED_REQUEST = new Threshold(2, 3 / 2.0);

  /** Small Produces cannot keep other requests below this fraction of the limit. */
  private static final double MIN_OTHER_FRACTION = 1 / 8.0;

  /** Small Produces starve no request while they hold at most this fraction of the limit. */
  private static final double HARMLESS_SMALL_PRODUCE_FRACTION = 1 / 4.0;

  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record WaitingFrame(ByteBuffer bytes, long heapBytes, boolean isProduce) {}

  private final EventLoop eventLoop;
  private final ResponseQueue responses;
  private final MemoryBudget requestMemory;
  private final MemoryBudget smallProduceMemory;
  private final BiConsumer<ByteBuffer, Reservation> handler;
  private MemoryBudget.Account requestAccount;
  private @Nullable WaitingFrame waitingFrame;
  private boolean closed;

  /** {@code handler} gets each frame that has waited, and owns its reservation. */
  RequestGate(
      EventLoop eventLoop,
      ResponseQueue responses,
      MemoryBudget requestMemory,
      MemoryBudget smallProduceMemory,
      BiConsumer<ByteBuffer, Reservation> handler) {
    this.eventLoop = eventLoop;
    this.responses = responses;
    this.requestMemory = requestMemory;
    this.smallProduceMemory = smallProduceMemory;
    this.handler = handler;
    requestAccount = requestMemory.createAccount();
  }

  /** Counts later requests together with those of the principal's other connections. */
  void setPrincipal(String name) {
    requestAccount = requestMemory.getAccount(name);
  }

  Reservation openReservation() {
    return requestAccount.openReservation();
  }

  boolean hasWaitingFrame() {
    return waitingFrame != null;
  }

  /** Returns the reservation for a request of {@code heapBytes}, or null if it must wait. */
  @Nullable Reservation tryAdmitRequest(long heapBytes, boolean isProduce) {
    Reservation reservation = openReservation();
    // A larger reservation would wait for an idle broker. The thresholds admit one such at a time.
    long chargedBytes = Math.min(heapBytes, requestMemory.getLimitBytes() / 2);
    if (reservation.tryGrowWithin(
        chargedBytes, closed || responses.isEmpty() ? ONLY_REQUEST : PIPELINED_REQUEST)) {
      return reservation;
    }
    if (heapBytes <= GUARANTEED_HEAP_BYTES) {
      reservation.resize(heapBytes);
    } else if (isSmallProduce(heapBytes, isProduce)) {
      if (!reservation.tryGrowWithin(heapBytes, SMALL_PRODUCE)) {
        return null;
      }
    } else if (!hasWaitingFrame()
        || !isFilledBySmallProduces()
        || !reservation.tryGrowWithin(chargedBytes, STARVED_REQUEST)) {
      return null;
    }
    responses.markOverBudget();
    return reservation;
  }

  /** Counts an admitted request in {@code smallProduceMemory} if it is a small Produce. */
  void recordAdmission(ResponseQueue.Slot slot, long heapBytes, boolean isProduce) {
    if (isSmallProduce(heapBytes, isProduce)) {
      Reservation reservation = smallProduceMemory.openReservation();
      reservation.resize(heapBytes);
      slot.setSmallProduceReservation(reservation);
    }
  }

  /** Keeps a copy of {@code frame} until it is admitted. */
  void delayFrame(ByteBuffer frame, long heapBytes, boolean isProduce) {
    ByteBuffer copy = ByteBuffer.allocate(frame.remaining()).put(frame).flip();
    waitingFrame = new WaitingFrame(copy, heapBytes, isProduce);
    eventLoop.schedule(RETRY_INTERVAL_NANOS, this::retryFrame);
  }

  /** Discards a waiting frame, except a Produce, which a client with acks=0 does not repeat. */
  void close() {
    closed = true;
    if (waitingFrame != null && !waitingFrame.isProduce()) {
      waitingFrame = null;
    }
  }

  private static boolean isSmallProduce(long heapBytes, boolean isProduce) {
    return isProduce && heapBytes <= MAX_SMALL_PRODUCE_HEAP_BYTES;
  }

  private boolean isFilledBySmallProduces() {
    long limitBytes = requestMemory.getLimitBytes();
    long smallProduceBytes = smallProduceMemory.getReservedBytes();
    return smallProduceBytes > limitBytes * HARMLESS_SMALL_PRODUCE_FRACTION
        && requestMemory.getReservedBytes() - smallProduceBytes < limitBytes * MIN_OTHER_FRACTION;
  }

  private void retryFrame() {
    WaitingFrame frame = waitingFrame;
    if (frame == null) {
      return;
    }
    Reservation reservation = tryAdmitRequest(frame.heapBytes(), frame.isProduce());
    if (reservation == null) {
      eventLoop.schedule(RETRY_INTERVAL_NANOS, this::retryFrame);
    } else {
      waitingFrame = null;
      handler.accept(frame.bytes(), reservation);
    }
  }
}
