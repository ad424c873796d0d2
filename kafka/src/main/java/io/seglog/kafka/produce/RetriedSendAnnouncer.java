package io.seglog.kafka.produce;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.gateway.GatewaySelector;
import io.seglog.membership.Member;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.RetriedSend;
import io.seglog.runtime.rpc.Endpoint;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Passes the sends that one connection's client will retry to its next gateway. The client
 * refreshes its metadata before a retry, and the end of an outage often changes its gateway.
 */
final class RetriedSendAnnouncer {
  static final RpcMethod<RetriedSend, Empty> METHOD =
      new RpcMethod<>(MessageType.ANNOUNCE_RETRIED_SEND, RetriedSend.parser(), Empty.parser());

  /** Shorter than KafkaJS's first backoff. */
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Twice its longest backoff. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MAX_SEND_COUNT = 256;

  private record PendingSend(RetriedSend send, long expiryNanos) {}

  private final AdapterContext context;
  private final FailedSends failedSends;
  private final Deque<PendingSend> sends = new ArrayDeque<>(0);
  private boolean checkScheduled;

  RetriedSendAnnouncer(AdapterContext context, FailedSends failedSends) {
    this.context = context;
    this.failedSends = failedSends;
  }

  /** Records a request that its producer will retry, although some batches may be stored. */
  void addSend(RetriedSend send, GatewaySelector selector) {
    failedSends.recordRetriedSend(send);
    if (sends.size() == MAX_SEND_COUNT) {
      sends.removeFirst();
    }
    sends.add(new PendingSend(send, context.getNanoTime() + RETENTION_NANOS));
    checkGateway(selector);
  }

  private void checkGateway(GatewaySelector selector) {
    long nowNanos = context.getNanoTime();
    sends.removeIf(pending ->
        nowNanos - pending.expiryNanos() > 0 || !failedSends.awaitsRetry(pending.send()));
    Member gateway = selector.selectGateway();
    if (gateway.getBrokerId() != context.getMembership().getLocalMember().getBrokerId()) {
      Endpoint endpoint = Endpoint.ofDataLoop(gateway.info(), /* loopIndex= */ 0);
      for (PendingSend pending : sends) {
        context
            .localLoop()
            .context()
            .rpc()
            .call(endpoint, METHOD, pending.send(), TIMEOUT_NANOS, _ -> {});
      }
      sends.clear();
    }
    if (!sends.isEmpty() && !checkScheduled) {
      checkScheduled = true;
      context
          .getEventLoop()
          .schedule(
              CHECK_INTERVAL_NANOS,
              () -> {
                checkScheduled = false;
                checkGateway(selector);
              });
    }
  }
}
