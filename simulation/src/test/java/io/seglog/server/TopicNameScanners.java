package io.seglog.server;

import io.seglog.security.SharedTopicNames;

/** Attaches {@link TopicNameScanner} to a simulated broker, which has no security directory. */
public final class TopicNameScanners {
  private TopicNameScanners() {}

  public static void attachScanners(Broker broker, SharedTopicNames names) {
    for (DataLoop loop : broker.dataLoops()) {
      var scanner =
          new TopicNameScanner(loop.context().environment().eventLoop(), loop.replication(), names);
      names.addLookupFailureListener(scanner::requestName);
    }
  }
}
