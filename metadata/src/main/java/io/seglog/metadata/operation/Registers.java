package io.seglog.metadata.operation;

import io.seglog.protocol.message.Ballot;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.RegisterOperation;
import io.seglog.protocol.message.RegisterVersion;
import java.util.Comparator;
import java.util.function.BinaryOperator;

/** The orders and limits on which the proposers and the acceptors of registers agree. */
public final class Registers {
  public static final int MAX_VALUE_BYTES = 64 << 10;
  public static final int MAX_NAME_BYTES = 1024;
  public static final int MAX_PAGE_SIZE = 1000;

  public static final Comparator<RegisterKey> KEY_ORDER =
      Comparator.comparingInt(RegisterKey::getNamespace)
          .thenComparingInt(RegisterKey::getHash)
          .thenComparing(RegisterKey::getName);

  public static final Comparator<Ballot> BALLOT_ORDER =
      Comparator.comparingLong(Ballot::getCounter)
          .thenComparingLong(Ballot::getIncarnation)
          .thenComparingInt(Ballot::getLoopIndex);

  public static final Comparator<RegisterVersion> VERSION_ORDER =
      Comparator.comparing(RegisterVersion::getBallot, BALLOT_ORDER)
          .thenComparingLong(RegisterVersion::getSequence);

  private Registers() {}

  public static Ballot selectHigherBallot(Ballot first, Ballot second) {
    return BinaryOperator.maxBy(BALLOT_ORDER).apply(first, second);
  }

  /** Returns the lowest key above {@code key}. */
  public static RegisterKey computeSuccessor(RegisterKey key) {
    return key.toBuilder().setName(key.getName() + '\0').build();
  }

  static OperationClass classifyOperation(RegisterOperation operation) {
    return switch (operation.getKindCase()) {
      case READ -> OperationClass.REGISTER_READ;
      case SCAN -> OperationClass.SCAN;
      default -> OperationClass.REGISTER_CHANGE;
    };
  }
}
