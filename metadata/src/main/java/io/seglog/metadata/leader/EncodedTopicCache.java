package io.seglog.metadata.leader;

import com.google.protobuf.ByteString;
import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.TopicId;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.LruCache;

/** Encodes the answer to a lookup once per topic version. */
final class EncodedTopicCache {
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  private record Entry(long version, ByteString result) {}

  private final LruCache<TopicId, Entry> entries;

  EncodedTopicCache(Environment environment, long maxSizeBytes) {
    entries =
        new LruCache<>(
            environment, maxSizeBytes, entry -> ENTRY_OVERHEAD_BYTES + entry.result().size());
  }

  ByteString encodeTopic(TopicTable topics, Topic topic) {
    Entry entry = entries.findValue(topic.getId());
    if (entry == null || entry.version() != topic.getVersion()) {
      entry = new Entry(topic.getVersion(), topics.describeTopic(topic).toByteString());
      entries.putValue(topic.getId(), entry);
    }
    return entry.result();
  }
}
