package io.seglog.membership;

import io.seglog.runtime.config.Setting;
import java.util.List;

/** The broker settings of this module. */
public final class MembershipSettings {
  public static final Setting<Long> GOSSIP_INTERVAL =
      Setting.ofNanos(
          "gossip.interval",
          "150ms",
          "10ms",
          "Time between failure detection probes. Every gossip timeout is a multiple of it, so it"
              + " should exceed the longest round trip between brokers.");

  public static final Setting<Long> DISK_REPLACEMENT_DELAY =
      Setting.ofNanos(
          "disk.replacement.delay",
          "1m",
          "0s",
          "Time for which a known broker with an empty data directory stays out of the cluster, in"
              + " case its volume is only unmounted. Afterwards, the previous directory is excluded"
              + " permanently.");

  public static final List<Setting<?>> ALL = List.of(GOSSIP_INTERVAL, DISK_REPLACEMENT_DELAY);

  private MembershipSettings() {}
}
