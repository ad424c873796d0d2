package io.seglog.transactions;

import com.google.protobuf.ByteString;
import io.seglog.metadata.register.RegisterClient;
import io.seglog.metadata.register.RegisterFunction;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.TransactionalIdRecord;
import io.seglog.runtime.config.Settings;
import java.util.concurrent.TimeUnit;

/** Expires and deletes the registers of unused ids. A failure is repeated by the next sweep. */
final class IdExpirer {
  /**
   * Exceeds the time for which a leader admits batches from its cache, so they find their abort.
   */
  private static final long DELETION_DELAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  private final RegisterClient registers;
  private final IdRegisters ids;
  private final long retentionMillis;

  IdExpirer(RegisterClient registers, IdRegisters ids, Settings settings) {
    this.registers = registers;
    this.ids = ids;
    retentionMillis =
        TimeUnit.NANOSECONDS.toMillis(settings.getValue(TransactionSettings.ID_RETENTION));
  }

  /**
   * A {@link RegisterClient.SweepListener}. {@code value} may be outdated, so each update checks
   * its condition again.
   */
  void checkRegister(RegisterKey key, ByteString value, long nowMillis) {
    if (key.getNamespace() != IdRegisters.NAMESPACE && key.getNamespace() != AbortPages.NAMESPACE) {
      return;
    }
    if (isDeletable(key, value, nowMillis)) {
      registers.updateValue(
          key,
          latest ->
              new RegisterFunction.Change<>(
                  latest.filter(bytes -> !isDeletable(key, bytes, nowMillis)),
                  Empty.getDefaultInstance()),
          IdRegisters.TIMEOUT_NANOS,
          _ -> {});
    } else if (key.getNamespace() == IdRegisters.NAMESPACE
        && isIdle(IdRegisters.parseState(key.getName(), value).record(), nowMillis)) {
      ids.changeState(
          key.getName(),
          state -> isIdle(state.record(), nowMillis) ? state.expireId() : state,
          _ -> {});
    }
  }

  /**
   * A version 2 transaction writes nothing when it begins, so its timeout extends the retention.
   */
  private boolean isIdle(TransactionalIdRecord record, long nowMillis) {
    return !record.getIsExpired()
        && nowMillis - record.getWriteTimeMillis() > retentionMillis + record.getTimeoutMillis();
  }

  private boolean isDeletable(RegisterKey key, ByteString value, long nowMillis) {
    if (key.getNamespace() == AbortPages.NAMESPACE) {
      return nowMillis - AbortPages.parsePage(value).getWriteTimeMillis()
          > retentionMillis + DELETION_DELAY_MILLIS;
    }
    TransactionalIdRecord record = IdRegisters.parseState(key.getName(), value).record();
    return record.getIsExpired() && nowMillis - record.getWriteTimeMillis() > DELETION_DELAY_MILLIS;
  }
}
