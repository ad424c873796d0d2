package io.seglog.kafka.metadata;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Describes all topics, in bounded memory. A broker runs one scan at a time, and the requests of
 * one format that arrive during it share a later one, so each sees every earlier creation and
 * deletion.
 */
public final class TopicCatalog {
  /**
   * Receives a listing that other requests share, and runs {@code done}, on any loop, once it has
   * selected its entries.
   */
  interface Reader {
    void readListing(Result<EncodedListing> listing, Runnable done);
  }

  /**
   * With {@code hasRouteHints}, each topic of an unavailable shard has a second entry. With {@code
   * omitsRetriableErrors}, no entry or partition has {@code LEADER_NOT_AVAILABLE}.
   */
  record Format(
      short version, ListingDetail detail, boolean hasRouteHints, boolean omitsRetriableErrors) {}

  private static final Logger LOG = LoggerFactory.getLogger(TopicCatalog.class);

  private final AdapterContext context;
  private final TopicDescriber describer;
  private final long memoryBytes;
  private final LongAdder truncatedScanCount;
  private final SequencedMap<Format, List<Reader>> waitingReadersByFormat = new LinkedHashMap<>();
  private ListedNames lastNames = new ListedNames();
  private boolean scanning;

  TopicCatalog(AdapterContext context, TopicDescriber describer) {
    this.context = context;
    this.describer = describer;
    memoryBytes =
        Math.min(context.getSettings().getValue(KafkaSettings.MEMORY_BYTES), Integer.MAX_VALUE / 2);
    truncatedScanCount =
        context.registerCounter(
            "kafka_truncated_topic_listings",
            "Listings of all topics that omitted partitions to save memory.");
  }

  /** Requires a shard map. */
  void describeAllTopics(Format format, Reader reader) {
    waitingReadersByFormat.computeIfAbsent(format, _ -> new ArrayList<>()).add(reader);
    startNextScan();
  }

  private void startNextScan() {
    if (scanning || waitingReadersByFormat.isEmpty()) {
      return;
    }
    scanning = true;
    Map.Entry<Format, List<Reader>> readers = waitingReadersByFormat.pollFirstEntry();
    runScan(readers.getKey(), readers.getValue());
  }

  private void runScan(Format format, List<Reader> readers) {
    new CatalogScan(
            describer,
            format,
            memoryBytes,
            lastNames,
            scan -> {
              if (scan.isOversized() && format.detail() == ListingDetail.ALL_LEADERS) {
                LOG.warn(
                    "pattern subscriptions fail: the leaders of all partitions exceed {}={}",
                    KafkaSettings.MEMORY_BYTES.key(),
                    memoryBytes);
                scan.getListing().releaseChunks();
                runScan(
                    new Format(
                        format.version(), ListingDetail.NAMES_WITH_FATAL_ERROR, false, false),
                    readers);
              } else {
                reportToNextReader(readers.iterator(), scan, evaluateScan(scan));
              }
            })
        .scanShards(context.broker().shardMap().listShards());
  }

  private Result<EncodedListing> evaluateScan(CatalogScan scan) {
    if (scan.isOversized()) {
      String message =
          "the topic names exceed half of %s=%d"
              .formatted(KafkaSettings.MEMORY_BYTES.key(), memoryBytes);
      LOG.warn("refusing a request for all topics: {}", message);
      return Result.ofFailure(ErrorCode.INVALID_REQUEST, message);
    }
    lastNames = scan.getNames();
    truncatedScanCount.add(scan.isTruncated() ? 1 : 0);
    return Result.ofValue(scan.getListing());
  }

  private void reportToNextReader(
      Iterator<Reader> readers, CatalogScan scan, Result<EncodedListing> result) {
    if (readers.hasNext()) {
      readers
          .next()
          .readListing(
              result,
              () ->
                  context.getEventLoop().execute(() -> reportToNextReader(readers, scan, result)));
    } else {
      scan.getListing().releaseChunks();
      scanning = false;
      startNextScan();
    }
  }
}
