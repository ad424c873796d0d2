package io.seglog.runtime.rpc;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.seglog.protocol.MessageType;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Applies access rules and quotas to one accepted channel, on that channel's loop. */
public interface ChannelGuard {
  /** A read that answers its call, and then reports the bytes that it has sent. */
  interface MeteredRead {
    void startRead(int maxBytes, IntConsumer onSent);
  }

  String getPrincipalName();

  /** Either answers {@code call} or runs {@code handler}. Its attachment may be invalid by then. */
  void admitCall(MessageType type, RpcCall<?, ?> call, Runnable handler);

  /** Returns {@code response} without what the peer may not see. */
  MessageLite filterResponse(MessageLite response);

  /** Returns whether the next frame may be read. Otherwise the guard has paused reading. */
  default boolean admitFrameSize(int sizeBytes) {
    return true;
  }

  /** Passes {@code payload} to {@code handler} now, or a copy later while reading is paused. */
  void admitMessage(MessageType type, ByteBuf payload, Consumer<ByteBuf> handler);

  /** Either fails {@code call}, or starts {@code read} once the read quota allows it. */
  void admitRead(RpcCall<?, ?> call, int maxBytes, MeteredRead read);
}
