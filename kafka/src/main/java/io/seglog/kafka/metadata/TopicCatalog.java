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
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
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
   * omitsRetriableErrors}, no entry has {@code LEADER_NOT_AVAILABLE}. With {@code usesGateway}, the
   * requests of each gateway share a copy that names it as every leader.
   */
  record Format(
      short version,
      ListingDetail detail,
      boolean hasRouteHints,
      boolean omitsRetriableErrors,
      boolean usesGateway) {}

  /** {@code gatewayId} is ignored unless the format uses a gateway. */
  private record Request(int gatewayId, Reader reader) {}

  private static final Logger LOG = LoggerFactory.getLogger(TopicCatalog.class);

  private final AdapterContext context;
  private final TopicDescriber describer;
  private final long memoryBytes;
  private final LongAdder truncatedScanCount;
  private final SequencedMap<Format, List<Request>> waitingRequestsByFormat = new LinkedHashMap<>();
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
  void describeAllTopics(Format format, int gatewayId, Reader reader) {
    waitingRequestsByFormat
        .computeIfAbsent(format, _ -> new ArrayList<>())
        .add(new Request(gatewayId, reader));
    startNextScan();
  }

  private void startNextScan() {
    if (scanning || waitingRequestsByFormat.isEmpty()) {
      return;
    }
    scanning = true;
    Map.Entry<Format, List<Request>> requests = waitingRequestsByFormat.pollFirstEntry();
    runScan(requests.getKey(), requests.getValue());
  }

  private void runScan(Format format, List<Request> requests) {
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
                        format.version(),
                        ListingDetail.NAMES_WITH_FATAL_ERROR,
                        false,
                        false,
                        format.usesGateway()),
                    requests);
              } else {
                reportScan(format, requests, scan);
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

  private void reportScan(Format format, List<Request> requests, CatalogScan scan) {
    Result<EncodedListing> result = evaluateScan(scan);
    var readersByGatewayId = new TreeMap<Integer, List<Reader>>();
    for (Request request : requests) {
      readersByGatewayId
          .computeIfAbsent(request.gatewayId(), _ -> new ArrayList<>())
          .add(request.reader());
    }
    runInSequence(
        readersByGatewayId.entrySet().iterator(),
        (readers, done) -> {
          if (format.usesGateway() && result.isSuccess()) {
            EncodedListing copy = result.getValue().copyWithLeader(readers.getKey());
            reportToReaders(
                readers.getValue(),
                Result.ofValue(copy),
                () -> {
                  copy.releaseChunks();
                  done.run();
                });
          } else {
            reportToReaders(readers.getValue(), result, done);
          }
        },
        () -> {
          scan.getListing().releaseChunks();
          scanning = false;
          startNextScan();
        });
  }

  private void reportToReaders(
      List<Reader> readers, Result<EncodedListing> result, Runnable callback) {
    runInSequence(readers.iterator(), (reader, done) -> reader.readListing(result, done), callback);
  }

  /** A step may complete on any loop. */
  private <T> void runInSequence(
      Iterator<T> items, BiConsumer<T, Runnable> step, Runnable callback) {
    if (items.hasNext()) {
      step.accept(
          items.next(),
          () -> context.getEventLoop().execute(() -> runInSequence(items, step, callback)));
    } else {
      callback.run();
    }
  }
}
