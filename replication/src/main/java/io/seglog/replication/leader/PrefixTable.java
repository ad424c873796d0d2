package io.seglog.replication.leader;

import io.seglog.protocol.TopicPrefixes;
import io.seglog.replication.producer.ProducerUsage;
import java.util.HashMap;
import java.util.Map;

/** The loaded ranges of one data loop and their producers, by topic prefix. */
final class PrefixTable {
  /** The totals of one prefix. */
  static final class Usage {
    private final String prefix;
    private final ProducerUsage producers;
    private int rangeCount;

    private Usage(String prefix, ProducerUsage loopProducers) {
      this.prefix = prefix;
      producers = new ProducerUsage(loopProducers);
    }

    String getPrefix() {
      return prefix;
    }

    ProducerUsage getProducers() {
      return producers;
    }

    int getRangeCount() {
      return rangeCount;
    }
  }

  private final ProducerUsage loopProducers;
  private final Map<String, Usage> usagesByPrefix = new HashMap<>();

  PrefixTable(ProducerUsage loopProducers) {
    this.loopProducers = loopProducers;
  }

  int countPrefixes() {
    return usagesByPrefix.size();
  }

  Usage addRange(String topicName) {
    Usage usage =
        usagesByPrefix.computeIfAbsent(
            TopicPrefixes.getGroupPrefix(topicName, 0), prefix -> new Usage(prefix, loopProducers));
    usage.rangeCount++;
    return usage;
  }

  void removeRange(Usage usage) {
    if (--usage.rangeCount == 0) {
      usagesByPrefix.remove(usage.prefix);
    }
  }
}
