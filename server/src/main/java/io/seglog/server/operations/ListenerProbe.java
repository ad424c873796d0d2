package io.seglog.server.operations;

import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.server.ControlLoop;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that the local broker accepts no new connection, for example after its certificate has
 * expired. Gossip and open connections continue then, so no other broker notices a failure.
 */
public final class ListenerProbe {
  private static final Logger LOG = LoggerFactory.getLogger(ListenerProbe.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Exceeds the timeouts of a TCP connect and a TLS handshake. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final int MIN_FAILURE_COUNT = 3;

  private final ControlLoop control;

  /** Behind NAT, the advertised address may never be reachable from the broker itself. */
  private boolean hasConnected;

  private int failureCount;

  private ListenerProbe(ControlLoop control) {
    this.control = control;
  }

  public static void startProbes(ControlLoop control) {
    control.environment().eventLoop().execute(new ListenerProbe(control)::sendProbe);
  }

  private void sendProbe() {
    control
        .rpc()
        .callOnNewChannel(
            Endpoint.ofControlLoop(control.membership().getLocalMember().info()),
            ClientMethods.PING,
            Empty.getDefaultInstance(),
            TIMEOUT_NANOS,
            this::handleResult);
  }

  private void handleResult(Result<?> result) {
    hasConnected |= result.isSuccess();
    failureCount = result.isFailure() && hasConnected ? failureCount + 1 : 0;
    control.membership().setUnconnectable(failureCount >= MIN_FAILURE_COUNT);
    if (failureCount == MIN_FAILURE_COUNT) {
      LOG.warn("This broker cannot connect to its own address: {}", result);
    }
    control
        .environment()
        .eventLoop()
        .schedule(failureCount > 0 ? RETRY_DELAY_NANOS : INTERVAL_NANOS, this::sendProbe);
  }
}
