package io.seglog.protocol.frame;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Frames;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;

/**
 * The entries of {@code SUBSCRIPTION_COMMAND} and {@code PUSH} messages. The consumer chooses each
 * subscription id, and does not reuse it on the same connection.
 *
 * <pre>
 * command: u8 0 | i32 id | range id | i64 offset     subscribe
 *          u8 1 | i32 id                             unsubscribe
 *          u8 2 | i32 creditBytes                    allow that many more bytes of batches
 *          u8 3 | i32 id | range id | i64 offset     subscribe with READ_UNCOMMITTED
 * push:    u8 0 | i32 id | i32 sizeBytes | batches
 *          u8 1 | i32 id | Route
 *          u8 2 | i32 id                             ended: the offset is in a sealed segment
 *          u8 3 | i32 id | Failure                   ended
 * </pre>
 */
public final class SubscriptionFrames {
  private static final int ENTRY_HEADER_BYTES = Byte.BYTES + Integer.BYTES;

  private static final int SUBSCRIBE = 0;
  private static final int UNSUBSCRIBE = 1;
  private static final int CREDIT = 2;
  private static final int SUBSCRIBE_UNCOMMITTED = 3;

  private static final int BATCHES = 0;
  private static final int ROUTE = 1;
  private static final int CATCH_UP = 2;
  private static final int FAILED = 3;

  /** Receives a consumer's commands. */
  public interface CommandHandler {
    void onSubscribe(int subscriptionId, RangeId rangeId, long offset, Isolation isolation);

    void onUnsubscribe(int subscriptionId);

    void onCredit(int creditBytes);
  }

  /** Receives a broker's pushes. */
  public interface PushHandler {
    /** The readable bytes of {@code batches} are unchecked, and valid only during the call. */
    void onBatches(int subscriptionId, ByteBuf batches);

    void onRoute(int subscriptionId, Route route);

    void onCatchUpRequired(int subscriptionId);

    void onFailed(int subscriptionId, Failure failure);
  }

  private SubscriptionFrames() {}

  public static void writeSubscribe(
      ByteBuf frame, int subscriptionId, RangeId rangeId, long offset, Isolation isolation) {
    int kind = isolation == Isolation.READ_COMMITTED ? SUBSCRIBE : SUBSCRIBE_UNCOMMITTED;
    rangeId.writeTo(frame.writeByte(kind).writeInt(subscriptionId));
    frame.writeLong(offset);
  }

  public static void writeUnsubscribe(ByteBuf frame, int subscriptionId) {
    frame.writeByte(UNSUBSCRIBE).writeInt(subscriptionId);
  }

  public static void writeCredit(ByteBuf frame, int creditBytes) {
    frame.writeByte(CREDIT).writeInt(creditBytes);
  }

  public static void readCommands(ByteBuf payload, CommandHandler handler) {
    while (payload.isReadable()) {
      Frames.requireReadable(payload, ENTRY_HEADER_BYTES, "command entry");
      int kind = payload.readByte();
      int argument = payload.readInt();
      switch (kind) {
        case SUBSCRIBE, SUBSCRIBE_UNCOMMITTED -> {
          Frames.requireReadable(payload, RangeId.SIZE_BYTES + Long.BYTES, "subscribe entry");
          handler.onSubscribe(
              argument,
              RangeId.readFrom(payload),
              payload.readLong(),
              Isolation.fromFlag(kind == SUBSCRIBE));
        }
        case UNSUBSCRIBE -> handler.onUnsubscribe(argument);
        case CREDIT -> handler.onCredit(argument);
        default -> throw new MalformedDataException("command entry kind=" + kind + " is unknown");
      }
    }
  }

  /** Starts an entry, to which the caller appends batches. Returns the index of the first one. */
  public static int beginBatches(ByteBuf frame, int subscriptionId) {
    return frame.writeByte(BATCHES).writeInt(subscriptionId).writeInt(0).writerIndex();
  }

  /** Starts an entry that {@code sizeBytes} of batches must follow. */
  public static void writeBatchesHeader(ByteBuf frame, int subscriptionId, int sizeBytes) {
    frame.setInt(beginBatches(frame, subscriptionId) - Integer.BYTES, sizeBytes);
  }

  /** Completes the entry, or removes it if it is empty. Returns the size of its batches. */
  public static int endBatches(ByteBuf frame, int batchesIndex) {
    int sizeBytes = frame.writerIndex() - batchesIndex;
    int sizeIndex = batchesIndex - Integer.BYTES;
    if (sizeBytes == 0) {
      frame.writerIndex(sizeIndex - ENTRY_HEADER_BYTES);
    } else {
      frame.setInt(sizeIndex, sizeBytes);
    }
    return sizeBytes;
  }

  public static void writeRoute(ByteBuf frame, int subscriptionId, Route route) {
    Frames.writeMessage(frame.writeByte(ROUTE).writeInt(subscriptionId), route);
  }

  public static void writeCatchUpRequired(ByteBuf frame, int subscriptionId) {
    frame.writeByte(CATCH_UP).writeInt(subscriptionId);
  }

  public static void writeFailed(ByteBuf frame, int subscriptionId, Failure failure) {
    Frames.writeMessage(frame.writeByte(FAILED).writeInt(subscriptionId), failure);
  }

  public static void readPushes(ByteBuf payload, PushHandler handler) {
    while (payload.isReadable()) {
      Frames.requireReadable(payload, ENTRY_HEADER_BYTES, "push entry");
      int kind = payload.readByte();
      int id = payload.readInt();
      switch (kind) {
        case BATCHES -> readBatches(payload, id, handler);
        case ROUTE -> handler.onRoute(id, Frames.readMessage(payload, Route.parser()));
        case CATCH_UP -> handler.onCatchUpRequired(id);
        case FAILED -> handler.onFailed(id, Frames.readMessage(payload, Failure.parser()));
        default -> throw new MalformedDataException("push entry kind=" + kind + " is unknown");
      }
    }
  }

  private static void readBatches(ByteBuf payload, int subscriptionId, PushHandler handler) {
    Frames.requireReadable(payload, Integer.BYTES, "size of pushed batches");
    int sizeBytes = payload.readInt();
    Frames.requireReadable(payload, sizeBytes, "pushed batches");
    int entryEndIndex = payload.readerIndex() + sizeBytes;
    int payloadEndIndex = payload.writerIndex();
    // Narrowing the payload saves the allocation of a slice per entry.
    handler.onBatches(subscriptionId, payload.writerIndex(entryEndIndex));
    payload.setIndex(entryEndIndex, payloadEndIndex);
  }
}
