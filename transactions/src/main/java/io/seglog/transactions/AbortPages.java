package io.seglog.transactions;

import com.google.protobuf.ByteString;
import io.seglog.metadata.register.RegisterClient;
import io.seglog.metadata.register.RegisterFunction;
import io.seglog.metadata.register.WorkClass;
import io.seglog.protocol.Result;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.AbortPage;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionalIdRecord;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Moves the older aborts of an id to page registers, which keeps each commit's write small. A page
 * only ever holds decided facts, and is written before the id's register drops them.
 */
final class AbortPages {
  static final int NAMESPACE = 2;
  static final int MAX_UNPAGED_COUNT = 32;

  /** A page with this many intervals takes no more. */
  static final int FULL_PAGE_COUNT = 1024;

  private final RegisterClient registers;
  private final IdRegisters ids;
  private final Set<String> pagingIds = new HashSet<>();

  AbortPages(RegisterClient registers, IdRegisters ids) {
    this.registers = registers;
    this.ids = ids;
  }

  /** Starts a move if the chosen {@code state} needs one. A later call repeats a failed move. */
  void moveExcessAborts(IdState state) {
    TransactionalIdRecord record = state.record();
    if (record.getAbortsCount() <= MAX_UNPAGED_COUNT || !pagingIds.add(state.transactionalId())) {
      return;
    }
    // The newest interval stays, so the register can answer a repetition of the last EndTxn.
    long endNumber = record.getAbortsList().getLast().getFirstNumber();
    boolean startsPage =
        record.getPageAbortCount() == 0 || record.getPageAbortCount() >= FULL_PAGE_COUNT;
    long pageNumber = startsPage ? record.getUnpagedNumber() : record.getPageNumber();
    Consumer<Result<IdState>> onDone = _ -> pagingIds.remove(state.transactionalId());
    registers.<Integer>updateValue(
        createKey(state, pageNumber),
        value -> {
          AbortPage page =
              extendPage(value.map(AbortPages::parsePage), record, startsPage, endNumber);
          return new RegisterFunction.Change<>(
              Optional.of(page.toByteString()), page.getAbortsCount(), WorkClass.CONTINUE);
        },
        IdRegisters.TIMEOUT_NANOS,
        Result.forwardFailure(
            onDone,
            abortCount ->
                ids.changeState(
                    state.transactionalId(),
                    latest ->
                        latest.record().getUnpagedNumber() == record.getUnpagedNumber()
                            ? dropAborts(latest, endNumber, pageNumber, abortCount)
                            : latest,
                    onDone)));
  }

  /** Reports the outcome of a number below the {@code unpaged_number} of {@code state}. */
  void readOutcome(IdState state, long number, Consumer<Result<TransactionOutcome>> callback) {
    searchPages(state, state.record().getPageNumber(), number, callback);
  }

  /** Stores that each number below {@code endNumber} has aborted if its outcome is unknown. */
  void writeOperatorAbort(long producerId, long endNumber, Consumer<Result<Empty>> callback) {
    registers.updateValue(
        createOperatorKey(producerId),
        _ ->
            new RegisterFunction.Change<>(
                Optional.of(
                    AbortPage.newBuilder()
                        .setEndNumber(endNumber)
                        .setWriteTimeMillis(registers.getLatestMillis())
                        .build()
                        .toByteString()),
                Empty.getDefaultInstance(),
                WorkClass.FINISH),
        IdRegisters.TIMEOUT_NANOS,
        callback);
  }

  /** Reports the outcome of a transaction that neither its id's register nor a page covers. */
  void readOperatorAbort(
      TransactionKey transaction, Consumer<Result<TransactionOutcome>> callback) {
    registers.readValue(
        createOperatorKey(transaction.getProducerId()),
        IdRegisters.TIMEOUT_NANOS,
        result ->
            callback.accept(
                result.map(value ->
                    value.isPresent()
                            && transaction.getNumber() < parsePage(value.get()).getEndNumber()
                        ? TransactionOutcome.TRANSACTION_ABORTED
                        : TransactionOutcome.TRANSACTION_UNKNOWN)));
  }

  static AbortPage parsePage(ByteString value) {
    return IdRegisters.parseValue(AbortPage.parser(), value);
  }

  private void searchPages(
      IdState state, long pageNumber, long number, Consumer<Result<TransactionOutcome>> callback) {
    registers.readValue(
        createKey(state, pageNumber),
        IdRegisters.TIMEOUT_NANOS,
        Result.forwardFailure(
            callback,
            value -> {
              AbortPage page =
                  value.map(AbortPages::parsePage).orElse(AbortPage.getDefaultInstance());
              if (number >= page.getStartNumber() && number < page.getEndNumber()) {
                callback.accept(Result.ofValue(IdState.findOutcome(page.getAbortsList(), number)));
              } else if (number < pageNumber && page.hasPreviousPageNumber()) {
                searchPages(state, page.getPreviousPageNumber(), number, callback);
              } else {
                callback.accept(Result.ofValue(TransactionOutcome.TRANSACTION_UNKNOWN));
              }
            }));
  }

  private AbortPage extendPage(
      Optional<AbortPage> stored,
      TransactionalIdRecord record,
      boolean startsPage,
      long endNumber) {
    long startNumber = record.getUnpagedNumber();
    // A page that has expired or lost data must not claim the numbers that it lacks.
    AbortPage.Builder page =
        stored
            .filter(existing -> existing.getEndNumber() >= startNumber)
            .map(AbortPage::toBuilder)
            .orElseGet(
                () -> AbortPage.newBuilder().setStartNumber(startNumber).setEndNumber(startNumber));
    if (startsPage && record.getPageAbortCount() > 0) {
      page.setPreviousPageNumber(record.getPageNumber());
    }
    long oldEndNumber = page.getEndNumber();
    record.getAbortsList().stream()
        .filter(
            abort -> abort.getFirstNumber() >= oldEndNumber && abort.getFirstNumber() < endNumber)
        .forEach(page::addAborts);
    return page.setEndNumber(Math.max(oldEndNumber, endNumber))
        .setWriteTimeMillis(registers.getLatestMillis())
        .build();
  }

  private static IdState dropAborts(
      IdState state, long endNumber, long pageNumber, int abortCount) {
    return state.withRecord(
        state.record().toBuilder()
            .clearAborts()
            .addAllAborts(
                state.record().getAbortsList().stream()
                    .filter(abort -> abort.getFirstNumber() >= endNumber)
                    .toList())
            .setUnpagedNumber(endNumber)
            .setPageNumber(pageNumber)
            .setPageAbortCount(abortCount));
  }

  private static RegisterKey createOperatorKey(long producerId) {
    return RegisterKey.newBuilder()
        .setNamespace(NAMESPACE)
        .setHash(TransactionNumbers.getHash(producerId))
        .setName("producer/" + producerId)
        .build();
  }

  private static RegisterKey createKey(IdState state, long pageNumber) {
    return RegisterKey.newBuilder()
        .setNamespace(NAMESPACE)
        .setHash(state.computeHash())
        .setName(state.record().getFirstNumber() + "/" + pageNumber)
        .build();
  }
}
