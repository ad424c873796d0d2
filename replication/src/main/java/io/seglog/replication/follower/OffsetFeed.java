package io.seglog.replication.follower;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.replication.peer.PeerRequests;
import io.seglog.runtime.rpc.RpcChannel;
import java.util.ArrayDeque;
import java.util.Queue;

/** A follower's request that the leader of one connection publish its offsets, and its outcome. */
final class OffsetFeed {
  private enum State {
    NOT_REQUESTED,
    REQUESTED,
    PUBLISHING
  }

  private final RpcChannel channel;
  private final Queue<Runnable> callbacks = new ArrayDeque<>();
  private State state = State.NOT_REQUESTED;

  OffsetFeed(RpcChannel channel) {
    this.channel = channel;
  }

  boolean isPublishing() {
    return state == State.PUBLISHING;
  }

  /**
   * Runs {@code callback}, possibly inline, once the offsets are current or the attempt has ended.
   */
  void awaitPublishing(Runnable callback) {
    if (state == State.PUBLISHING) {
      callback.run();
      return;
    }
    callbacks.add(callback);
    if (state == State.NOT_REQUESTED) {
      state = State.REQUESTED;
      channel.call(
          PeerRequests.PUBLISH_OFFSETS,
          Empty.getDefaultInstance(),
          PeerRequests.TIMEOUT_NANOS,
          this::handleResponse);
    }
  }

  void markPublishing() {
    state = State.PUBLISHING;
    runCallbacks();
  }

  void runCallbacks() {
    for (int count = callbacks.size(); count > 0; count--) {
      callbacks.remove().run();
    }
  }

  /** Success is not enough, because the response can overtake the frame with the offsets. */
  private void handleResponse(Result<Empty> result) {
    if (result.isFailure() && state == State.REQUESTED) {
      state = State.NOT_REQUESTED;
      runCallbacks();
    }
  }
}
