package io.seglog.kafka.gateway;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Liveness;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Detects that this broker cannot reach one that the others do. It then makes a poor gateway, since
 * its clients could reach that broker directly or through a third one.
 */
public final class LinkMonitor {
  private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Gossip suspects a crashed or paused broker sooner. */
  private static final long MIN_FAILURE_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final RpcNode controlRpc;
  private final Membership membership;

  /** For each broker that is being probed, since when it has been alive without answering. */
  private final Map<Integer, Long> failureStartNanosByBrokerId = new HashMap<>();

  public LinkMonitor(RpcNode controlRpc, Membership membership) {
    this.controlRpc = controlRpc;
    this.membership = membership;
  }

  /**
   * Probes the link until it works or the broker is dead, if a call may have failed for it.
   * Thread-safe.
   */
  public void reportFailure(int brokerId, Failure failure) {
    if (Failures.isLinkFailure(failure)) {
      getEventLoop()
          .execute(() -> {
            if (failureStartNanosByBrokerId.putIfAbsent(brokerId, getNanoTime()) == null) {
              sendPing(brokerId);
            }
          });
    }
  }

  /** Control loop only. */
  public boolean hasCutLink() {
    return failureStartNanosByBrokerId.values().stream()
        .anyMatch(startNanos -> getNanoTime() - startNanos >= MIN_FAILURE_NANOS);
  }

  private void sendPing(int brokerId) {
    Member peer = membership.findMember(brokerId);
    if (peer == null || peer.isDead()) {
      failureStartNanosByBrokerId.remove(brokerId);
      return;
    }
    if (peer.liveness() != Liveness.ALIVE || peer.load().getUnconnectable()) {
      // No other broker reaches it either.
      failureStartNanosByBrokerId.put(brokerId, getNanoTime());
    }
    controlRpc.call(
        Endpoint.ofControlLoop(peer.info()),
        ClientMethods.PING,
        Empty.getDefaultInstance(),
        PING_TIMEOUT_NANOS,
        result -> {
          if (result.isSuccess()) {
            failureStartNanosByBrokerId.remove(brokerId);
            return;
          }
          getEventLoop().schedule(PING_INTERVAL_NANOS, () -> sendPing(brokerId));
        });
  }

  private long getNanoTime() {
    return controlRpc.getEnvironment().clock().getNanoTime();
  }

  private EventLoop getEventLoop() {
    return controlRpc.getEnvironment().eventLoop();
  }
}
