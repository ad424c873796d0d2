package io.seglog.runtime.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.limits.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** Reserves the heap of a client's request before it is decoded. */
final class RequestAdmission {
  /** Smaller requests, such as pings and lookups, are bounded by the queues that they wait in. */
  private static final int MIN_COUNTED_PAYLOAD_BYTES = 320;

  private static final int RETRY_DELAY_MILLIS = 200;

  private RequestAdmission() {}

  /** Grows {@code reservation}, which belongs to {@code budget}, or returns why it cannot. */
  static @Nullable Failure reserveHeap(
      MemoryBudget budget,
      MemoryBudget.Reservation reservation,
      ByteBuf payload,
      Parser<?> parser) {
    if (payload.readableBytes() < MIN_COUNTED_PAYLOAD_BYTES) {
      return null;
    }
    long heapBytes = DecodedSize.estimateHeapBytes(payload, getDescriptor(parser));
    if (reservation.tryGrow(heapBytes)) {
      return null;
    }
    String message =
        "the request needs heapBytes=%d, and reservedBytes=%d of request.memory.bytes=%d are in use, of which one principal or client may hold %d"
            .formatted(
                heapBytes,
                budget.getReservedBytes(),
                budget.getLimitBytes(),
                reservation.getMaxSizeBytes());
    return heapBytes > reservation.getMaxSizeBytes()
        ? Failures.create(ErrorCode.INVALID_REQUEST, message)
        : Failures.createOverloaded(message, RETRY_DELAY_MILLIS);
  }

  private static Descriptor getDescriptor(Parser<?> parser) {
    try {
      return ((Message) parser.parseFrom(ByteString.EMPTY)).getDescriptorForType();
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("every proto3 message can be empty", e);
    }
  }
}
