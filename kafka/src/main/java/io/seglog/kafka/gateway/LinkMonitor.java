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
  private static final int MIN_FAILURE_COUNT = 3;

  private final RpcNode controlRpc;
  private final Membership membership;

  /** The consecutive failed pings of each broker that is being probed. */
  private final Map<Integer, Integer> failureCountsByBrokerId = new HashMap<>();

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
            if (failureCountsByBrokerId.putIfAbsent(brokerId, 0) == null) {
              sendPing(brokerId);
            }
          });
    }
  }

  /** Control loop only. */
  public boolean hasCutLink() {
    return failureCountsByBrokerId.values().stream().anyMatch(count -> count >= MIN_FAILURE_COUNT);
  }

  private void sendPing(int brokerId) {
    Member peer = membership.findMember(brokerId);
    if (peer == null || peer.isDead()) {
      failureCountsByBrokerId.remove(brokerId);
      return;
    }
    controlRpc.call(
        Endpoint.ofControlLoop(peer.info()),
        ClientMethods.PING,
        Empty.getDefaultInstance(),
        PING_TIMEOUT_NANOS,
        result -> {
          if (result.isSuccess()) {
            failureCountsByBrokerId.remove(brokerId);
            return;
          }
          // No other broker reaches a suspected or unconnectable one either.
          boolean isReachable =
              peer.liveness() == Liveness.ALIVE && !peer.load().getUnconnectable();
          failureCountsByBrokerId.merge(brokerId, isReachable ? 1 : 0, Integer::sum);
          getEventLoop().schedule(PING_INTERVAL_NANOS, () -> sendPing(brokerId));
        });
  }

  private EventLoop getEventLoop() {
    return controlRpc.getEnvironment().eventLoop();
  }
}
