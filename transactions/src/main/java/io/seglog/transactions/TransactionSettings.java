package io.seglog.transactions;

import io.seglog.runtime.config.Setting;
import java.util.List;

/** The broker settings of transactions. */
public final class TransactionSettings {
  public static final Setting<Long> MAX_TIMEOUT =
      Setting.ofNanos(
          "transaction.max.timeout",
          "1h",
          "1s",
          "Longest `transaction.timeout.ms` that a producer may request.");
  public static final Setting<Long> ID_RETENTION =
      Setting.ofNanos(
          "transaction.id.retention",
          "7d",
          "1h",
          "Time after which an unused transactional id expires. It is deleted a day later.");

  public static final List<Setting<?>> ALL = List.of(MAX_TIMEOUT, ID_RETENTION);

  private TransactionSettings() {}
}
