package io.seglog.cli.command;

import io.seglog.cli.output.Tables;
import io.seglog.cli.output.Terminal;
import io.seglog.client.admin.Admin;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.OpenTransaction;
import io.seglog.protocol.message.RangeProducer;
import io.seglog.protocol.message.TransactionListing;
import io.seglog.protocol.message.TransactionalIdDescription;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code seglog transaction}. */
@Command(description = "Inspects and aborts the transactions of Kafka producers.")
public final class TransactionCommand {
  private static final String ID_DESCRIPTION = "The producer's transactional.id.";

  /** One range in which a transaction is open. */
  record RangeRow(
      @Nullable String transactionalId,
      long producerId,
      int producerEpoch,
      String outcome,
      String topic,
      int range,
      long firstOffset,
      long ageMillis) {}

  record IdReport(
      String transactionalId,
      String state,
      long producerId,
      int producerEpoch,
      int timeoutMillis,
      String lastChange,
      int coordinator,
      List<RangeRow> ranges) {
    String formatText() {
      return "Transactional id %s: %s, producer id %d, epoch %d, timeout %d ms, last change %s, coordinator %d"
              .formatted(
                  Failures.quoteText(transactionalId),
                  state,
                  producerId,
                  producerEpoch,
                  timeoutMillis,
                  lastChange,
                  coordinator)
          + (ranges.isEmpty() ? "" : "\n\n" + Tables.formatTable(ranges));
    }
  }

  static final class AbortTarget {
    @Parameters(paramLabel = "ID", description = ID_DESCRIPTION)
    @Nullable String transactionalId;

    @Option(
        names = "--producer-id",
        paramLabel = "N",
        description =
            "Aborts this producer id's transactions whose outcome is unknown. Other ranges may have"
                + " committed them.")
    long producerId;
  }

  private final Terminal terminal;

  public TransactionCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Command(
      name = "list",
      description = "Lists the open transactions, with one row for each of their ranges.",
      footer = {"  seglog transaction list", "  seglog transaction list --topic payments"})
  void listTransactions(
      @Option(
              names = "--topic",
              paramLabel = "TOPIC",
              description = "Lists only the ranges of this topic.")
          @Nullable String topic,
      @Mixin ClientOptions options) {
    TransactionListing listing = options.callAdmin(Admin::listTransactions);
    terminal.printRows(
        options.json,
        createRows(listing).stream()
            .filter(row -> topic == null || row.topic().equals(topic))
            .toList());
    CommandException.requireCompleteOutput(listing.getProblemsList());
  }

  @Command(
      name = "describe",
      description =
          "Shows the state of a transactional id, and the ranges of its open transaction.",
      footer = "  seglog transaction describe billing-1")
  void describeId(
      @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String transactionalId,
      @Mixin ClientOptions options) {
    TransactionalIdDescription id =
        options.callAdmin(admin -> admin.describeTransactionalId(transactionalId));
    var report =
        new IdReport(
            id.getTransactionalId(),
            id.getState(),
            id.getProducerId(),
            id.getProducerEpoch(),
            id.getTimeoutMillis(),
            Instant.ofEpochMilli(id.getWriteTimeMillis()).toString(),
            id.getCoordinatorId(),
            createRows(id.getOpenTransactions()));
    terminal.printResult(options.json, report, report.formatText());
    CommandException.requireCompleteOutput(id.getOpenTransactions().getProblemsList());
  }

  @Command(
      name = "abort",
      description = "Aborts the open transaction of an id, and fences its producer.",
      footer = {
        "  seglog transaction abort billing-1",
        "  seglog transaction abort --producer-id 4611686018427387904"
      })
  void abortTransaction(
      @ArgGroup(multiplicity = "1") AbortTarget target, @Mixin ClientOptions options) {
    String id = target.transactionalId;
    if (id == null) {
      options.callAdmin(admin -> admin.abortUnknownTransactions(target.producerId));
      terminal.printResult(
          options.json,
          Map.of("producer_id", target.producerId),
          "Aborted the transactions of producer id "
              + target.producerId
              + " whose outcome was unknown");
    } else {
      options.callAdmin(admin -> admin.abortTransaction(id));
      terminal.printResult(
          options.json,
          Map.of("transactional_id", id),
          "Fenced the producer of "
              + Failures.quoteText(id)
              + ", which aborts its open transaction");
    }
  }

  private static List<RangeRow> createRows(TransactionListing listing) {
    return listing.getTransactionsList().stream()
        .flatMap(open -> open.getRangesList().stream().map(range -> createRow(open, range)))
        .toList();
  }

  private static RangeRow createRow(OpenTransaction open, RangeProducer range) {
    return new RangeRow(
        open.getTransactionalId().isEmpty() ? null : open.getTransactionalId(),
        range.getProducerId(),
        range.getProducerEpoch(),
        open.getOutcome().name().replace("TRANSACTION_", "").toLowerCase(Locale.ROOT),
        range.getTopicName(),
        range.getRange().getIndex(),
        range.getOpenTransaction().getFirstOffset(),
        range.getOpenTransaction().getAgeMillis());
  }
}
