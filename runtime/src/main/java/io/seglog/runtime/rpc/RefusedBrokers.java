package io.seglog.runtime.rpc;

import io.seglog.runtime.Clock;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The brokers of an earlier release that have recently contacted this one, for log and status. */
public final class RefusedBrokers {
  private static final Logger LOG = LoggerFactory.getLogger(RefusedBrokers.class);
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MAX_BROKER_COUNT = 1024;

  private final Clock clock;

  /** Oldest first. */
  private final SequencedMap<Integer, Long> refusalNanosById = new LinkedHashMap<>();

  RefusedBrokers(Clock clock) {
    this.clock = clock;
  }

  public void recordRefusal(int brokerId) {
    evictExpiredRefusals();
    if (refusalNanosById.containsKey(brokerId)) {
      refusalNanosById.putLast(brokerId, clock.getNanoTime());
    } else if (refusalNanosById.size() < MAX_BROKER_COUNT) {
      refusalNanosById.put(brokerId, clock.getNanoTime());
      LOG.warn("refusing a peer: {}", PeerProtocol.formatRefusal(brokerId));
    }
  }

  public boolean containsBroker(int brokerId) {
    evictExpiredRefusals();
    return refusalNanosById.containsKey(brokerId);
  }

  private void evictExpiredRefusals() {
    while (!refusalNanosById.isEmpty()
        && clock.getNanoTime() - refusalNanosById.firstEntry().getValue() > RETENTION_NANOS) {
      refusalNanosById.pollFirstEntry();
    }
  }
}
