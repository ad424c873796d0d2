package io.seglog.runtime.rpc;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.limits.MemoryBudget;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A received request. The handler must answer it exactly once, now or later, on the same loop. */
public final class RpcCall<Q extends MessageLite, R extends MessageLite> {
  private final RpcChannel channel;
  private final Frames.Header header;
  private final Q request;
  private final ByteBuf attachment;
  private final MemoryBudget.Reservation reservation;
  private final SenderCheck.Arrival arrival;
  private boolean answered;
  private @Nullable Consumer<MessageLite> answerListener;

  RpcCall(
      RpcChannel channel,
      Frames.Header header,
      Q request,
      ByteBuf attachment,
      MemoryBudget.Reservation reservation,
      SenderCheck.Arrival arrival) {
    this.arrival = arrival;
    this.reservation = reservation;
    this.channel = channel;
    this.header = header;
    this.request = request;
    this.attachment = attachment;
  }

  public RpcChannel getChannel() {
    return channel;
  }

  /** {@code listener} gets the response or the {@link Failure} before it is sent. */
  public void setAnswerListener(Consumer<MessageLite> listener) {
    answerListener = listener;
  }

  public Q getRequest() {
    return request;
  }

  /** Returns the bytes after the request, which are valid only until the handler returns. */
  public ByteBuf getAttachment() {
    return attachment;
  }

  /**
   * Succeeds if the sender still waits for the answer, and otherwise fails retryably. Whatever the
   * handler has read before, such as a version or an offset, precedes the sender's next call.
   */
  public void confirmSender(Consumer<Result<SenderCheck.Confirmation>> callback) {
    channel.getSenderCheck().confirmCall(this, callback);
  }

  /**
   * Runs {@code action} once the {@linkplain #confirmSender sender is confirmed}, or fails the
   * call.
   */
  public void runIfAwaited(Runnable action) {
    confirmSender(
        Result.<SenderCheck.Confirmation, R>forwardFailure(this::sendResult, _ -> action.run()));
  }

  public void sendResponse(R response) {
    sendResponse(response, Unpooled.EMPTY_BUFFER);
  }

  /** Copies the readable bytes of {@code responseAttachment}; the caller keeps the buffer. */
  public void sendResponse(R response, ByteBuf responseAttachment) {
    ChannelGuard guard = channel.getGuard();
    int maxBytes =
        Frames.MAX_SIZE_BYTES
            - Frames.HEADER_SIZE_BYTES
            - Integer.BYTES
            - responseAttachment.readableBytes();
    if (response.getSerializedSize() <= maxBytes
        || (guard != null && guard.filterResponse(response).getSerializedSize() <= maxBytes)) {
      sendAnswer(Frames.KIND_RESPONSE, response, responseAttachment);
    } else {
      // The receiver would close the connection, and so fail all other calls on it.
      sendFailure(
          ErrorCode.OUTCOME_UNKNOWN,
          "the response has sizeBytes=%d, above the limit of %d; request fewer items at a time"
              .formatted(response.getSerializedSize(), maxBytes));
    }
  }

  public void sendFailure(Failure failure) {
    sendAnswer(Frames.KIND_FAILURE, failure, Unpooled.EMPTY_BUFFER);
  }

  public void sendFailure(ErrorCode code, String message) {
    sendFailure(Failures.create(code, message));
  }

  public void sendResult(Result<R> result) {
    if (result.isSuccess()) {
      sendResponse(result.getValue());
    } else {
      sendFailure(result.getFailure());
    }
  }

  int getCallId() {
    return header.callId();
  }

  SenderCheck.Arrival getArrival() {
    return arrival;
  }

  private void sendAnswer(int kind, MessageLite message, ByteBuf answerAttachment) {
    if (answered) {
      throw new IllegalStateException("call " + header + " is answered twice");
    }
    answered = true;
    if (answerListener != null) {
      answerListener.accept(message);
    }
    reservation.release();
    channel.sendAnswer(header, kind, message, answerAttachment);
  }
}
