package io.seglog.loadgen.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.loadgen.workload.RangeSlot;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeVerifierTest {
  private static final long KEY = 7;

  private final Violations violations = new Violations();
  private final RangeVerifier verifier =
      new RangeVerifier(new RangeSlot(0, "clicks", 0), 0, 1, violations);

  @ParameterizedTest
  @CsvSource({"012, 012", "0U1, 02", "0U2, 012", "0R1, 02", "0UU, 0", "URU1, 23", "RRR, ''"})
  void acceptsLegalHistory(String outcomes, String log) {
    assertThat(verifyHistory(outcomes, log)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "012, 02, sequence=1 was acknowledged and not read",
    "012, 01, sequence=2 was acknowledged and not read",
    "U0U1, 3, sequence=1 was acknowledged and not read",
    "013, 0112, sequence=1 is duplicated or reordered",
    "021, 021, sequence=1 is duplicated or reordered",
    "0U1, 021, sequence=1 is duplicated or reordered",
    "023, 0_12, 'received offset=2, expected offset=1'",
    "12, _01, 'received offset=1, expected offset=0'",
    "0R2, 012, sequence=1 was rejected and yet stored",
    "011, 012, acknowledged other offsets",
    "0U2, 02, acknowledged other offsets"
  })
  void reportsIllegalHistory(String outcomes, String log, String expectedText) {
    assertThat(verifyHistory(outcomes, log)).first().asString().contains(expectedText);
  }

  @Test
  void rejectsEveryFlippedBit() {
    byte[] value = createValue(0, 0);
    for (int bitIndex = 0; bitIndex < value.length * 8; bitIndex++) {
      byte[] damagedValue = value.clone();
      damagedValue[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      assertThat(verifier.verifyRecord(bitIndex, KEY, ByteBuffer.wrap(damagedValue))).isFalse();
    }
    assertThat(violations.getCount()).isEqualTo(value.length * 8L);
  }

  @Test
  void rejectsWrongKeyWrongRangeAndTruncatedValue() {
    verifier.verifyRecord(0, KEY + 1, ByteBuffer.wrap(createValue(0, 0)));
    verifier.verifyRecord(1, KEY, ByteBuffer.wrap(createValue(1, 0)));
    verifier.verifyRecord(2, KEY, ByteBuffer.wrap(createValue(0, 0), 0, 3));

    assertThat(violations.getDescriptions())
        .hasSize(3)
        .allMatch(text -> text.contains("is corrupt"));
  }

  /**
   * Returns the violations of one producer's history.
   *
   * @param outcomes per sequence: the acknowledged offset, U for unknown, or R for rejected
   * @param log per offset: the sequence read, or _ for a skipped offset
   */
  private List<String> verifyHistory(String outcomes, String log) {
    var history = new SendHistory(0, 1);
    for (int index = 0; index < outcomes.length(); index++) {
      char outcome = outcomes.charAt(index);
      if (Character.isDigit(outcome)) {
        history.addAcknowledgement(0, history.assignSequence(0), outcome - '0');
      } else {
        history.addFailure(0, history.assignSequence(0), outcome == 'U');
      }
    }
    for (int offset = 0; offset < log.length(); offset++) {
      if (log.charAt(offset) != '_') {
        verifier.verifyRecord(
            offset, KEY, ByteBuffer.wrap(createValue(0, log.charAt(offset) - '0')));
      }
    }
    verifier.verifyCompleteness(List.of(history));
    return violations.getDescriptions();
  }

  private static byte[] createValue(int slot, long sequence) {
    byte[] value = new byte[40];
    RecordFormat.writeHeader(value, KEY, slot, 0, sequence, 0);
    return value;
  }
}
