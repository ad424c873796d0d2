package io.seglog.runtime.rpc;

import com.google.protobuf.MessageLite;
import io.seglog.protocol.MessageType;

/** Applies access rules and quotas to one accepted channel, on that channel's loop. */
public interface ChannelGuard {
  /** Either answers {@code call} or runs {@code handler}. Its attachment may be invalid by then. */
  void admitCall(MessageType type, RpcCall<?, ?> call, Runnable handler);

  /** Returns {@code response} without what the peer may not see. */
  MessageLite filterResponse(MessageLite response);

  /** Counts a received frame, and returns the nanoseconds for which to suspend the channel. */
  long chargeReceivedFrame(int sizeBytes);

  /** As {@link #chargeReceivedFrame}, for a sent frame. */
  long chargeSentFrame(int sizeBytes);
}
