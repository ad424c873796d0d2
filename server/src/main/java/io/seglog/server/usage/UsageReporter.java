package io.seglog.server.usage;

import io.seglog.membership.Membership;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicPrefixes;
import io.seglog.protocol.UsageMeasure;
import io.seglog.protocol.message.CollectUsageRequest;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.QuotaUsage;
import io.seglog.protocol.message.Usage;
import io.seglog.protocol.message.UsageQuery;
import io.seglog.protocol.message.UsageReport;
import io.seglog.protocol.message.UsageRequest;
import io.seglog.protocol.message.UsageTable;
import io.seglog.protocol.message.UsageTables;
import io.seglog.runtime.Environment;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ranks in two rounds. Each broker first names its largest rows. If one had to omit rows, all then
 * report their parts of the candidates, so that every listed figure is complete.
 */
final class UsageReporter {
  private static final int MAX_LIMIT = 100;
  private static final int MIN_CANDIDATE_COUNT = 200;
  private static final int CANDIDATES_PER_ROW = 10;
  private static final int MAX_RUNNING_QUERY_COUNT = 4;
  private static final int RETRY_DELAY_MILLIS = 500;

  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final long ATTEMPT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A round that has taken this long is not repeated, so the query stays within its timeout. */
  private static final long REPETITION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Environment environment;
  private final Membership membership;
  private final UsageCollector collector;
  private int runningQueryCount;

  UsageReporter(Environment environment, Membership membership, UsageCollector collector) {
    this.environment = environment;
    this.membership = membership;
    this.collector = collector;
  }

  void reportUsage(UsageRequest request, Consumer<Result<UsageReport>> callback) {
    Failure refusal = admitRequest(request);
    if (refusal != null) {
      callback.accept(Result.ofFailure(refusal));
      return;
    }
    runningQueryCount++;
    var query =
        UsageQuery.newBuilder()
            .setNamePrefix(request.getNamePrefix())
            .setLimit(Math.max(MIN_CANDIDATE_COUNT, CANDIDATES_PER_ROW * request.getLimit()));
    collectRound(
        query.build(),
        List.of(),
        candidates ->
            completeFigures(
                query,
                candidates,
                figures -> {
                  runningQueryCount--;
                  callback.accept(Result.ofValue(createReport(request, candidates, figures)));
                }));
  }

  private @Nullable Failure admitRequest(UsageRequest request) {
    if (request.getLimit() < 1 || request.getLimit() > MAX_LIMIT) {
      return Failures.create(
          ErrorCode.INVALID_REQUEST,
          "limit=%d must be in [1, %d]".formatted(request.getLimit(), MAX_LIMIT));
    }
    if (!collector.isReady()) {
      return Operations.SHARD_MAP_INCOMPLETE;
    }
    if (runningQueryCount >= MAX_RUNNING_QUERY_COUNT) {
      return Failures.createOverloaded(
          "the broker already runs %d usage queries".formatted(runningQueryCount),
          RETRY_DELAY_MILLIS);
    }
    return request.getNamePrefix().isEmpty()
        ? null
        : TopicPrefixes.validatePrefix(request.getNamePrefix());
  }

  private void completeFigures(
      UsageQuery.Builder query, UsageTables candidates, Consumer<UsageTables> callback) {
    UsageTables.Builder selection = query.getSelectionBuilder();
    var figures = candidates.toBuilder();
    var updates = new ArrayList<Consumer<UsageTables>>();
    if (hasOmissions(candidates.getTopics())) {
      selection.setTopics(candidates.getTopics());
      updates.add(tables -> figures.setTopics(tables.getTopics()));
    }
    if (hasOmissions(candidates.getPrefixes())) {
      selection.setPrefixes(candidates.getPrefixes());
      updates.add(tables -> figures.setPrefixes(tables.getPrefixes()));
    }
    if (hasOmissions(candidates.getPrincipals())) {
      selection.setPrincipals(candidates.getPrincipals());
      updates.add(tables -> figures.setPrincipals(tables.getPrincipals()));
    }
    if (updates.isEmpty()) {
      callback.accept(candidates);
      return;
    }
    collectRound(
        query.build(),
        candidates.getMissingBrokerIdsList(),
        tables -> {
          updates.forEach(update -> update.accept(tables));
          if (!isInconsistent(candidates)) {
            figures.setActiveSegmentDigest(tables.getActiveSegmentDigest());
          }
          callback.accept(
              figures
                  .addAllMissingBrokerIds(tables.getMissingBrokerIdsList())
                  .addAllMissingShardIds(tables.getMissingShardIdsList())
                  .build());
        });
  }

  /** Repeats the round if a segment was sealed between the answers of its shard and its leader. */
  private void collectRound(
      UsageQuery query, List<Integer> skippedIds, Consumer<UsageTables> callback) {
    long deadlineNanos = environment.clock().getNanoTime() + REPETITION_TIMEOUT_NANOS;
    attemptRound(query, skippedIds, 1, deadlineNanos, callback);
  }

  private void attemptRound(
      UsageQuery query,
      List<Integer> skippedIds,
      int attemptNumber,
      long deadlineNanos,
      Consumer<UsageTables> callback) {
    collector.collectUsage(
        CollectUsageRequest.newBuilder().setQuery(query),
        skippedIds,
        tables -> {
          if (isInconsistent(tables)
              && attemptNumber < MAX_ATTEMPT_COUNT
              && environment.clock().getNanoTime() - deadlineNanos < 0) {
            environment
                .eventLoop()
                .schedule(
                    attemptNumber * ATTEMPT_DELAY_NANOS,
                    () ->
                        attemptRound(
                            query, skippedIds, attemptNumber + 1, deadlineNanos, callback));
          } else {
            callback.accept(tables);
          }
        });
  }

  /** The digest is meaningful only if every source has contributed to it. */
  private boolean isInconsistent(UsageTables tables) {
    return tables.getActiveSegmentDigest() != 0
        && tables.getMissingBrokerIdsCount() + tables.getMissingShardIdsCount() == 0;
  }

  private static boolean hasOmissions(UsageTable table) {
    return !table.getOmittedBound().equals(Usage.getDefaultInstance());
  }

  private UsageReport createReport(
      UsageRequest request, UsageTables candidates, UsageTables figures) {
    var report =
        UsageReport.newBuilder()
            .setTotal(figures.getTotal())
            .setInconsistent(isInconsistent(figures));
    int limit = request.getLimit();
    report
        .addAllTopics(selectTopRows(figures.getTopics(), candidates.getTopics(), limit, report))
        .addAllPrefixes(
            selectTopRows(figures.getPrefixes(), candidates.getPrefixes(), limit, report))
        .addAllPrincipals(
            selectTopRows(figures.getPrincipals(), candidates.getPrincipals(), limit, report));
    Map<String, Long> storedBytesByPrefix = UsageSums.indexStoredBytes(figures.getQuotas());
    membership
        .getClusterSettings()
        .quotaBytesByPrefix()
        .forEach((prefix, limitBytes) -> {
          if (prefix.startsWith(request.getNamePrefix())) {
            long storedBytes = storedBytesByPrefix.getOrDefault(prefix, 0L);
            report.addQuotas(
                QuotaUsage.newBuilder()
                    .setPrefix(prefix)
                    .setLimitBytes(limitBytes)
                    .setStoredBytes(storedBytes)
                    .setExceeded(storedBytes >= limitBytes));
          }
        });
    var missingBrokerIds = new TreeSet<>(figures.getMissingBrokerIdsList());
    // This broker may be the one that is cut off.
    membership.listMembers().stream()
        .filter(member -> member.isDead() && !membership.isLost(member.identity()))
        .forEach(member -> missingBrokerIds.add(member.getBrokerId()));
    return report
        .addAllMissingBrokerIds(missingBrokerIds)
        .addAllMissingShardIds(new TreeSet<>(figures.getMissingShardIdsList()))
        .build();
  }

  /** Marks {@code report} as approximate if a name that is no candidate could be among the rows. */
  private static Set<Usage> selectTopRows(
      UsageTable figures, UsageTable candidates, int limit, UsageReport.Builder report) {
    var rows = new LinkedHashSet<Usage>();
    for (UsageMeasure measure : UsageMeasure.values()) {
      List<Usage> ranking = measure.rankRows(figures.getRowsList(), limit);
      rows.addAll(ranking);
      long lastValue = ranking.size() < limit ? 0 : measure.getValue(ranking.getLast());
      if (measure.getValue(candidates.getOmittedBound()) > lastValue) {
        report.setApproximate(true);
      }
    }
    return rows;
  }
}
