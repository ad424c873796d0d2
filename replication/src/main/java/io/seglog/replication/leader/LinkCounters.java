package io.seglog.replication.leader;

import io.seglog.replication.peer.PeerContext;
import java.util.concurrent.atomic.LongAdder;

/** The metrics that the links of one data loop share. */
record LinkCounters(
    LongAdder heldLinks, LongAdder resumedLinks, LongAdder lostLinks, LongAdder catchUpBytes) {
  static LinkCounters register(PeerContext context) {
    return new LinkCounters(
        context.registerCounter(
            "replication_held_links",
            "Times that a link to a follower lost its connection, and started to reconnect."),
        context.registerCounter(
            "replication_resumed_links", "Times that a held link reconnected to its follower."),
        context.registerCounter(
            "replication_failed_links",
            "Links to followers that ended for good with active segments."),
        context.registerCounter(
            "replication_catch_up_bytes", "Bytes that resumed links sent from the local store."));
  }
}
