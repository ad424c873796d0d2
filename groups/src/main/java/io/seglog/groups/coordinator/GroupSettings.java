package io.seglog.groups.coordinator;

import io.seglog.runtime.config.Setting;
import java.util.List;

/** The broker settings of consumer groups. */
public final class GroupSettings {
  public static final Setting<Long> SESSION_TIMEOUT =
      Setting.ofNanos(
          "group.session.timeout",
          "30s",
          "3s",
          "Time without a heartbeat after which a native or KIP-848 member is removed from its"
              + " group.");
  public static final Setting<Long> INITIAL_REBALANCE_DELAY =
      Setting.ofNanos(
          "group.initial.rebalance.delay",
          "1s",
          "0s",
          "Time that an empty classic group waits for more members before its first assignment.");
  public static final Setting<Long> OFFSET_RETENTION =
      Setting.ofNanos(
          "group.offset.retention",
          "7d",
          "1m",
          "Time for which committed offsets are kept after a group has stopped using their topic.");
  public static final Setting<Long> MEMORY_BYTES =
      Setting.ofBytes(
          "group.memory.bytes",
          "64MiB",
          "64KiB",
          "Memory beyond which a coordinator refuses additional groups, members and topics.");

  public static final List<Setting<?>> ALL =
      List.of(SESSION_TIMEOUT, INITIAL_REBALANCE_DELAY, OFFSET_RETENTION, MEMORY_BYTES);

  private GroupSettings() {}
}
