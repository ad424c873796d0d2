package io.seglog.replication.leader;

import io.seglog.protocol.message.OpenReplica;
import org.jspecify.annotations.Nullable;

/** The state of one segment on one link that no append needs. */
final class LinkSlot {
  static final long NOT_OPENED = 0;

  final ReplicatedSegment segment;

  /** Names the segment in entries. It is reused after the slot has closed. */
  final int index;

  /** The position of the segment's {@code OPEN} among those of the link, from 1. */
  long openSequence = NOT_OPENED;

  /** Null once the follower has acknowledged it. */
  @Nullable OpenReplica openRequest;

  /** The offset after the last batch that a catch-up has sent. */
  long catchUpOffset;

  LinkSlot(ReplicatedSegment segment, int index, OpenReplica openRequest) {
    this.segment = segment;
    this.index = index;
    this.openRequest = openRequest;
  }
}
