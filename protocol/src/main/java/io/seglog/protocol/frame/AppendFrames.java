package io.seglog.protocol.frame;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import org.jspecify.annotations.Nullable;

/**
 * The entries of {@code APPEND} and {@code APPEND_REPLY} messages.
 *
 * <pre>
 * append: tag | range id | batch
 * reply:  tag | u8 0 | i64 baseOffset
 *         tag | u8 1 | i64 baseOffset | Route
 *         tag | u8 2 | Failure
 *         0   | u8 3 | range id | Route
 * tag:    u24 slot | u8 low bits of the epoch of the producer's route
 * </pre>
 *
 * The epoch bits tell the broker whether a reply needs a route, without any state per append.
 */
public final class AppendFrames {
  /** Limit on the unanswered appends of one connection. */
  public static final int MAX_SLOT_COUNT = 1 << 24;

  private static final int COMMITTED = 0;
  private static final int COMMITTED_WITH_ROUTE = 1;
  private static final int FAILED = 2;
  private static final int MOVED = 3;

  /** Receives appends. Only the size of {@code batch} has been checked. */
  public interface AppendHandler {
    void onAppend(int tag, RangeId rangeId, BatchView batch);
  }

  /** Receives replies. */
  public interface ReplyHandler {
    void onCommitted(int slot, long baseOffset, @Nullable Route route);

    void onFailed(int slot, Failure failure);

    /** Receives a hint that answers no append. */
    void onMoved(RangeId rangeId, Route route);
  }

  private AppendFrames() {}

  /** Starts an entry, to which the caller appends one batch. Returns {@code frame}. */
  public static ByteBuf beginAppend(ByteBuf frame, int slot, int routeEpoch, RangeId rangeId) {
    frame.writeInt((slot << Byte.SIZE) | (routeEpoch & 0xff));
    rangeId.writeTo(frame);
    return frame;
  }

  public static void readAppends(ByteBuf payload, BatchView batch, AppendHandler handler) {
    while (payload.isReadable()) {
      readAppend(payload, batch, handler);
    }
  }

  /** Reads one entry. */
  public static void readAppend(ByteBuf payload, BatchView batch, AppendHandler handler) {
    Frames.requireReadable(payload, Integer.BYTES + RangeId.SIZE_BYTES, "append entry");
    int tag = payload.readInt();
    RangeId rangeId = RangeId.readFrom(payload);
    Frames.readBatch(payload, batch);
    handler.onAppend(tag, rangeId, batch);
  }

  /** Returns whether the sender of {@code tag} appears to know the route of {@code epoch}. */
  public static boolean isRouteCurrent(int tag, int epoch) {
    return (byte) tag == (byte) epoch;
  }

  public static void writeCommitted(
      ByteBuf frame, int tag, long baseOffset, @Nullable Route route) {
    frame.writeInt(tag).writeByte(route == null ? COMMITTED : COMMITTED_WITH_ROUTE);
    frame.writeLong(baseOffset);
    if (route != null) {
      Frames.writeMessage(frame, route);
    }
  }

  public static void writeFailed(ByteBuf frame, int tag, Failure failure) {
    Frames.writeMessage(frame.writeInt(tag).writeByte(FAILED), failure);
  }

  /** Requires a client whose {@code Hello} has {@code accepts_moves}. */
  public static void writeMoved(ByteBuf frame, RangeId rangeId, Route route) {
    rangeId.writeTo(frame.writeInt(0).writeByte(MOVED));
    Frames.writeMessage(frame, route);
  }

  public static void readReplies(ByteBuf payload, ReplyHandler handler) {
    while (payload.isReadable()) {
      Frames.requireReadable(payload, Integer.BYTES + Byte.BYTES, "reply entry");
      int slot = payload.readInt() >>> Byte.SIZE;
      int kind = payload.readByte();
      switch (kind) {
        case COMMITTED, COMMITTED_WITH_ROUTE -> {
          Frames.requireReadable(payload, Long.BYTES, "base offset");
          long baseOffset = payload.readLong();
          Route route = kind == COMMITTED ? null : Frames.readMessage(payload, Route.parser());
          handler.onCommitted(slot, baseOffset, route);
        }
        case FAILED -> handler.onFailed(slot, Frames.readMessage(payload, Failure.parser()));
        case MOVED -> {
          Frames.requireReadable(payload, RangeId.SIZE_BYTES, "range id");
          handler.onMoved(RangeId.readFrom(payload), Frames.readMessage(payload, Route.parser()));
        }
        default -> throw new MalformedDataException("reply entry kind=" + kind + " is unknown");
      }
    }
  }
}
