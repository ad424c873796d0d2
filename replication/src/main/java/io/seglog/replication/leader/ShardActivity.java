package io.seglog.replication.leader;

import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.ShardAvailability;

/** The work that the led ranges of one data loop have pending at one shard. */
final class ShardActivity {
  final ShardAvailability availability = new ShardAvailability();
  final ShardLatency latency = new ShardLatency();

  /** Replaces the loop's common window while the shard is unavailable. */
  final SealWindow outageSealWindow;

  /** The ranges that are being loaded, recovered or rolled. */
  int transitionCount;

  ShardActivity(PeerContext context) {
    outageSealWindow = SealWindow.createOutageWindow(context);
  }
}
