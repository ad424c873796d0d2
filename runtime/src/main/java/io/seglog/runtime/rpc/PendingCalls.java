package io.seglog.runtime.rpc;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.Frames;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Cancellable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/** The unanswered calls that one channel has sent. An answer to a timed-out call is ignored. */
final class PendingCalls {
  private record Call<R extends MessageLite>(
      RpcMethod<?, R> method,
      BiConsumer<Result<R>, ByteBuf> callback,
      long deadlineNanos,
      Cancellable timer) {}

  private final Map<Integer, Call<?>> callsById = new LinkedHashMap<>();
  private int lastCallId = Frames.NO_CALL_ID;

  /** Returns the id of the new call, for which {@code timerFactory} starts the timeout. */
  <R extends MessageLite> int addCall(
      RpcMethod<?, R> method,
      BiConsumer<Result<R>, ByteBuf> callback,
      long deadlineNanos,
      IntFunction<Cancellable> timerFactory) {
    lastCallId = lastCallId == Integer.MAX_VALUE ? 1 : lastCallId + 1;
    callsById.put(
        lastCallId, new Call<>(method, callback, deadlineNanos, timerFactory.apply(lastCallId)));
    return lastCallId;
  }

  /** Returns the time until a call times out, or 0 if it has ended. */
  long getRemainingNanos(int callId, long nowNanos) {
    Call<?> call = callsById.get(callId);
    return call == null ? 0 : Math.max(0, call.deadlineNanos() - nowNanos);
  }

  boolean isEmpty() {
    return callsById.isEmpty();
  }

  void completeCall(int callId, ByteBuf payload) {
    Call<?> call = callsById.get(callId);
    if (call != null) {
      deliverResponse(callId, call, payload);
    }
  }

  void failCall(int callId, Failure failure) {
    Call<?> call = callsById.remove(callId);
    if (call != null) {
      call.timer().cancel();
      call.callback().accept(Result.ofFailure(failure), Unpooled.EMPTY_BUFFER);
    }
  }

  void failAllCalls(Failure failure) {
    List.copyOf(callsById.keySet()).forEach(callId -> failCall(callId, failure));
  }

  private <R extends MessageLite> void deliverResponse(int callId, Call<R> call, ByteBuf payload) {
    // If decoding throws, the call is still pending and fails when the connection closes.
    R response = Frames.readMessage(payload, call.method().responseParser());
    callsById.remove(callId);
    call.timer().cancel();
    call.callback().accept(Result.ofValue(response), payload);
  }
}
