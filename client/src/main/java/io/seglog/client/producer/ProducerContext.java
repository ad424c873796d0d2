package io.seglog.client.producer;

import io.seglog.client.common.ClientContext;
import io.seglog.client.common.LinkPool;
import io.seglog.client.common.TopicRoutes;
import io.seglog.protocol.TopicId;
import io.seglog.runtime.Environment;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** The collaborators that the topics and ranges of one producer share. */
record ProducerContext(
    ClientContext client,
    ProducerConfig config,
    LinkPool<AppendLink> links,
    Map<TopicId, TopicRoutes> routesByTopicId,
    DeliveryTracker tracker,
    SendScheduler scheduler,
    ExpiryMonitor expiryMonitor,
    UnavailableShards unavailableShards,
    LongAdder sequenceRestartCount) {

  Environment getEnvironment() {
    return client.getEnvironment();
  }
}
