package io.seglog.simulation.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.simulation.mutation.MutantClassLoader;
import io.seglog.simulation.mutation.SourcePatch;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Removes each rule of a range's transactions and of version 1, and requires the rule's test to
 * fail. A mutant takes seconds to warm up, so without {@code -Dsimulation.mutations=true} this only
 * applies the patches.
 */
final class ParticipantMutationTest {
  private static final Path REPOSITORY_ROOT = Path.of(System.getProperty("seglog.home"));
  private static final String RULES = RangeTransactionTest.class.getName() + "#";
  private static final String VERSION_1 = LateVersion1RequestTest.class.getName() + "#";
  private static final String NUMBERS = Version1NumberTest.class.getName() + "#";
  private static final String BATCHES = LateBatchTest.class.getName() + "#";
  private static final String HISTORY =
      RandomTransactionTest.class.getName() + "#findsNoWrongAnswer";

  static Stream<Arguments> listMutations() {
    return Stream.of(
        createMutation(
            RULES + "nextTransactionWaitsForMarkerWhoseNoticeIsLost",
            "leader/RangeParticipant",
            "open.getTransaction().getNumber() < number ?",
            "open.getTransaction().getNumber() < 0 ?"),
        createMutation(
            NUMBERS + "batchWaitsForMarkerWhoseNoticeIsLost",
            "leader/RangeParticipant",
            "begun)).getWatch().scheduleRead();",
            "begun)).getWatch();"),
        createMutation(
            RULES + "refusesLateBatchOfCommittedTransaction",
            "leader/TransactionValidator",
            "number > latest.getNumber()",
            "number >= latest.getNumber()"),
        createMutation(
            RULES + "refusesLateBatchDuringNextTransaction",
            "leader/TransactionValidator",
            "(number == latest.getNumber() && latest.isOpen())",
            "latest.isOpen()"),
        createMutation(
            RULES + "ignoresLateOutcomeOfEarlierTransaction",
            "leader/ParticipantService",
            "watchesByKey.get(outcome.getParticipant().getTransaction())",
            "watchesByKey.values().stream().findFirst().orElse(null)"),
        createMutation(
            RULES + "keepsTransactionOpenAcrossSealUntilItsOutcome",
            "leader/OutcomeWatch",
            "readOutcome(() -> {});",
            "context.peers().getEventLoop()"
                + ".execute(() -> applyOutcome(TransactionOutcome.TRANSACTION_ABORTED));"),
        createMutation(
            RULES + "keepsTransactionOpenAcrossSealUntilItsOutcome",
            "producer/TransactionTable",
            ".addAllOpenEntries(openEntries)",
            ""),
        createMutation(
            "io.seglog.replication.producer.TransactionTableTest#snapshotOmitsBatchesAndMarkersAboveItsOffset",
            "producer/TransactionTable",
            "transaction.markerOffset >= limitOffset",
            "transaction.isOpen()"),
        createMutation(
            NUMBERS + "batchWaitsForMarkerWhoseNoticeIsLost",
            "leader/RangeParticipant",
            "begunNumbers.raiseNumber(key, producerEpoch);",
            ""),
        createMutation(
            NUMBERS + "batchWaitsForMarkerOfLaterProducerId",
            "leader/RangeParticipant",
            "continueProducer(sentId);",
            ""),
        createMutation(
            "io.seglog.replication.leader.BegunNumbersTest#discardsReadThatLaterAdditionOvertakes",
            "leader/BegunNumbers",
            "&& !entry.isOutdated()",
            ""),
        createMutation(
            BATCHES + "refusesBatchRightAfterRefusedBatchOfCommittedTransaction",
            "leader/RangeParticipant",
            "begunNumbers.removeEndedEntry(producerId, number);",
            ""),
        createMutation(
            BATCHES + "abortedBatchesDoNotFollowEqualBatchOfNextTransaction",
            "leader/TransactionValidator",
            ">= requiredNumber",
            ">= 0"),
        createMutation(
            BATCHES + "refusesVersion2BatchOfCommittedTransactionInRangeThatItHasNotWritten",
            "leader/RangeParticipant",
            "if (isNumberKnown(batch, options)) {\n      return tryAppendNumbered",
            "if (options.transactionMode() == TransactionMode.VERSION_2) {\n"
                + "      return tryAppendNumbered"),
        createMutation(
            NUMBERS + "isolatedLeaderAnswersNoAddition",
            "leader/ParticipantService",
            "result.flatMap(_ -> Result.DONE)",
            "Result.DONE"),
        createMutation(
            NUMBERS + "continuesSequenceAcrossTransactionsAndProducerIds",
            "leader/NumberedBatch",
            "&& !producers.hasProducer(producerId)",
            "&& false"),
        createCoordinatorMutation(
            NUMBERS + "refusesBatchOfRangeThatOnlyAnEarlierTransactionAdded",
            "AddedRanges.containsRange(record, sender.topicName(), sender.rangeIndex())",
            "true"),
        createMutation(
            RULES + "refusesSequenceOfEarlierTransaction",
            "leader/RangeParticipant",
            "latest == null && batch.getBaseSequence() == 0"
                + " && table.findTransaction(sequenceHeader.getProducerId()) == null",
            "batch.getBaseSequence() == 0"),
        createMutation(
            RULES + "countsIdleTimeOfRangeTowardTimeout",
            "leader/RangeParticipant",
            "Map<Long, OpenTransaction> previous =",
            "removeAllTransactions(); Map<Long, OpenTransaction> previous ="),
        createMutation(
            RULES + "refusesLateBatchOfEndedTransactionAfterSeal",
            "leader/TransactionValidator",
            "(number == latest.getNumber() && latest.isOpen())",
            "number == latest.getNumber()"),
        createMutation(
            RULES + "findsUnlistedAbortsForReadersAndCompaction",
            "compaction/SegmentScan",
            "!aborts.isAborted(batch) &&",
            ""),
        createMutation(
            TransactionDamageTest.class.getName() + "#readFromOtherReplicaEndsAtOwnCommitOffset",
            "read/RangeReadService",
            "AbortFilter.NONE.filterBatches(batches, commitOffset)",
            "batches"),
        createMutation(
            HISTORY,
            "read/AbortFilter",
            "batches.slice(batches.readerIndex(), keptBytes)",
            "batches"),
        createMutation(HISTORY, "compaction/SegmentScan", "!aborts.isAborted(batch) &&", ""),
        createMutation(
            HISTORY, "read/AbortFilter", "&& batch.getBaseOffset() < abort.getValue()", ""),
        createCoordinatorMutation(
            VERSION_1 + "lateOffsetsDoNotJoinNextTransaction",
            "isFirstRequest, transaction.setConnectionNumber(newNumber)",
            "true, transaction.setConnectionNumber(newNumber)"),
        createCoordinatorMutation(HISTORY, "if (connectionNumber != number)", "if (false)"),
        createCoordinatorMutation(
            VERSION_1 + "lateCommitLeavesNextTransactionOpen",
            "if (connectionNumber != number)",
            "if (false)"),
        createCoordinatorMutation(
            VERSION_1 + "lateCommitLeavesNextTransactionOpen",
            "record.toBuilder().setBegunNumber(number)",
            "record.toBuilder()"),
        createCoordinatorMutation(
            VERSION_1 + "lateAdditionBeginsNoTransaction", "|| connectionNumber != number", ""),
        createCoordinatorMutation(
            VERSION_1 + "refusesRestOfTransactionAfterItsTimeout",
            "withRecord(fenceOwner(true))",
            "withRecord(abortCurrent(record.toBuilder()))"));
  }

  @ParameterizedTest(name = "[{index}] {0}")
  @MethodSource("listMutations")
  void testDetectsMutation(String testName, SourcePatch patch)
      throws IOException, ClassNotFoundException {
    try (var classLoader = new MutantClassLoader(REPOSITORY_ROOT, patch)) {
      String[] names = testName.split("#", 2);
      Class<?> testClass = classLoader.loadClass(names[0]);
      Method method = ReflectionSupport.findMethod(testClass, names[1]).orElseThrow();
      if (Boolean.getBoolean("simulation.mutations")) {
        Object test = ReflectionSupport.newInstance(testClass);
        assertThatThrownBy(() -> ReflectionSupport.invokeMethod(method, test))
            .isInstanceOf(AssertionError.class)
            .hasMessageMatching("(?is).*expect.*");
      }
    }
  }

  private static Arguments createCoordinatorMutation(
      String testName, String original, String replacement) {
    return Arguments.of(
        testName, new SourcePatch("transactions", "IdState", original, replacement));
  }

  private static Arguments createMutation(
      String testName, String classPath, String original, String replacement) {
    return Arguments.of(testName, new SourcePatch("replication", classPath, original, replacement));
  }
}
