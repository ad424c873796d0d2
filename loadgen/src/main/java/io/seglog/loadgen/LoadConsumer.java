package io.seglog.loadgen;

import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.driver.Driver.RangeListener;
import io.seglog.loadgen.driver.Driver.Receiver;
import io.seglog.loadgen.verification.RangeVerifier;
import io.seglog.loadgen.verification.RecordFormat;
import io.seglog.loadgen.verification.SendHistory;
import io.seglog.loadgen.workload.RangeSlot;
import java.nio.ByteBuffer;
import java.util.List;

/** Reads and verifies some of the ranges for one reader. */
final class LoadConsumer {
  final LatencyRecorder reads = new LatencyRecorder();

  private final List<RangeVerifier> verifiers;
  private final List<SendHistory> histories;
  private final Receiver receiver;

  /** {@code histories} is empty if other processes write the ranges. */
  LoadConsumer(Driver driver, List<RangeVerifier> verifiers, List<SendHistory> histories) {
    this.histories = histories;
    this.verifiers = verifiers;
    receiver =
        driver.openConsumer(
            verifiers.stream().map(verifier -> new VerifyingListener(verifier, reads)).toList());
  }

  /** Returns how many offsets up to the last acknowledged ones have not been read. */
  long countUnreadRecords() {
    return verifiers.stream().mapToLong(verifier -> verifier.countUnreadRecords(histories)).sum();
  }

  void closeReceiver() {
    receiver.close();
  }

  void verifyCompleteness() {
    verifiers.forEach(verifier -> verifier.verifyCompleteness(histories));
  }

  private record VerifyingListener(RangeVerifier verifier, LatencyRecorder reads)
      implements RangeListener {
    @Override
    public RangeSlot getRange() {
      return verifier.getRange();
    }

    @Override
    public void onRecord(long offset, long key, ByteBuffer value) {
      if (verifier.verifyRecord(offset, key, value)) {
        reads.recordSince(RecordFormat.getIntendedNanos(value));
      }
    }

    @Override
    public void onFailed(String description) {
      verifier.reportViolation("reading failed: " + description);
    }
  }
}
