package io.seglog.storage.space;

import io.seglog.protocol.TopicId;
import io.seglog.storage.index.Extent;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.Inventory;
import io.seglog.storage.inventory.Replica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An extent that a pack file takes from {@code file}. */
final class SourceExtent {
  final DataFile file;
  final Extent extent;

  /** Locates its first unread batch in the {@link SortSource} of the pass. */
  long address;

  /** The base offset of that batch, if the source is the cache. */
  long nextOffset;

  private final TopicId topicId;
  private int sizeClass;

  private SourceExtent(DataFile file, Extent extent, TopicId topicId) {
    this.file = file;
    this.extent = extent;
    this.topicId = topicId;
    nextOffset = extent.baseOffset();
  }

  /** Returns a modifiable list of those {@code extents} of {@code file} whose replicas exist. */
  static List<SourceExtent> selectLiveExtents(
      Inventory inventory, DataFile file, List<Extent> extents) {
    List<SourceExtent> sources = new ArrayList<>();
    for (Extent extent : extents) {
      Replica replica = inventory.findReplica(extent.segmentNumber());
      if (replica != null) {
        sources.add(new SourceExtent(file, extent, replica.segmentId.rangeId().getTopicId()));
      }
    }
    return sources;
  }

  /**
   * Makes the segments of a topic adjacent, because they expire together and then leave one hole.
   * The topics with few bytes are adjacent too, so that one device request can serve many.
   */
  static void sortExtents(List<SourceExtent> extents) {
    Map<TopicId, Integer> sizesByTopic = new HashMap<>();
    for (SourceExtent source : extents) {
      sizesByTopic.merge(source.topicId, source.extent.sizeBytes(), Integer::sum);
    }
    for (SourceExtent source : extents) {
      source.sizeClass = Integer.highestOneBit(sizesByTopic.getOrDefault(source.topicId, 0));
    }
    extents.sort(
        Comparator.comparingInt((SourceExtent source) -> source.sizeClass)
            .thenComparing(source -> source.topicId)
            .thenComparing(source -> source.extent, Extent.ORDER));
  }
}
