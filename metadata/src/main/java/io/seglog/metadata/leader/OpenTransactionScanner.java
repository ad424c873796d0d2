package io.seglog.metadata.leader;

import io.seglog.metadata.state.Range;
import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.EvidenceCollector;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.RangeProducer;
import io.seglog.protocol.message.RangeTransaction;
import io.seglog.protocol.message.ShardTransactions;
import io.seglog.protocol.message.TransactionEntry;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.SlicedIteration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists the open transactions in a shard's seals, and the leaders that know the others. */
final class OpenTransactionScanner {
  /** Keeps a listing far below the size limit of a frame. */
  private static final int MAX_LISTED_COUNT = 20_000;

  private final ShardTransactions.Builder listing = ShardTransactions.newBuilder();
  private final Set<Long> leaderIncarnations = new HashSet<>();
  private final @Nullable EvidenceCollector collector;
  private int entryCount;

  private OpenTransactionScanner(List<Integer> searchedIdHashes) {
    collector = searchedIdHashes.isEmpty() ? null : new EvidenceCollector(searchedIdHashes);
  }

  /**
   * Reads each topic at some time between this call and {@code callback}.
   *
   * @param searchedIdHashes if not empty, their evidence replaces the open transactions
   */
  static void scanShard(
      List<Integer> searchedIdHashes,
      EventLoop eventLoop,
      TopicTable topics,
      Consumer<Result<ShardTransactions>> callback) {
    var scanner = new OpenTransactionScanner(searchedIdHashes);
    SlicedIteration.visitItems(
        eventLoop,
        List.copyOf(topics.listTopics()).iterator(),
        scanner::addTopic,
        () -> callback.accept(scanner.buildListing()));
  }

  private Result<ShardTransactions> buildListing() {
    if (collector != null) {
      listing.addAllEvidence(collector.listEvidence());
    }
    return entryCount <= MAX_LISTED_COUNT
        ? Result.ofValue(listing.build())
        : Result.ofFailure(
            ErrorCode.INVALID_REQUEST,
            "a listing is limited to " + MAX_LISTED_COUNT + " producers per shard");
  }

  /** Returns the work units that the topic took. */
  private int addTopic(Topic topic) {
    int workUnits = topic.getRangeCount();
    for (int index = 0; index < topic.getRangeCount() && !topic.isDeleting(); index++) {
      Range range = topic.getRange(index);
      if (!range.isIdle() && leaderIncarnations.add(range.getLeaderIncarnation())) {
        listing.addLeaders(range.findActiveSegment().orElseThrow().getReplicas(0));
      }
      if (collector != null) {
        workUnits += collector.addRange(range.getTransactionEntries());
        continue;
      }
      for (TransactionEntry entry : range.getTransactionEntries().getOpenEntriesList()) {
        if (++entryCount <= MAX_LISTED_COUNT) {
          listing.addProducers(describeEntry(topic, index, entry));
        }
      }
    }
    return workUnits;
  }

  private static RangeProducer.Builder describeEntry(
      Topic topic, int rangeIndex, TransactionEntry entry) {
    Range range = topic.getRange(rangeIndex);
    return RangeProducer.newBuilder()
        .setRange(topic.getId().getRangeId(rangeIndex).toKey())
        .setTopicName(topic.getName())
        .setLeaderId(range.getLeaderId())
        .setMayBeOutdated(!range.isIdle())
        .setProducerId(entry.getProducerId())
        .setProducerEpoch(entry.getProducerEpoch())
        .setLastSequence(-1)
        .setLastTimestampMillis(-1)
        .setOpenTransaction(
            RangeTransaction.newBuilder()
                .setNumber(entry.getNumber())
                .setFirstOffset(entry.getFirstOffset())
                .setAgeMillis(TimeUnit.SECONDS.toMillis(entry.getAgeSeconds())));
  }
}
