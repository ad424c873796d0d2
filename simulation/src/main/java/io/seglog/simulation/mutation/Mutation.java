package io.seglog.simulation.mutation;

/** A bug, as a replacement of one code fragment in one production class. */
public enum Mutation {
  ACKNOWLEDGE_BEFORE_FSYNC("storage", "log/LogFileWriter", ", OpenOption.SYNC_WRITES", ""),
  ACKNOWLEDGE_ON_ONE_REPLICA(
      "replication",
      "leader/ReplicatedSegment",
      "long quorumOffset = computeQuorumOffset();",
      "long quorumOffset = Math.max(localDurableOffset, computeQuorumOffset());"),
  SKIP_FENCE(
      "replication",
      "follower/FollowerReplicas",
      "public void fenceSegment(SegmentId segmentId) {",
      "public void fenceSegment(SegmentId segmentId) { if (true) return;"),
  DROP_PRODUCER_STATE_AT_ROLL(
      "replication",
      "producer/ProducerSnapshots",
      "restoreTable(RangeState state, int nowSeconds) {",
      "restoreTable(RangeState state, int nowSeconds) { state ="
          + " state.toBuilder().clearProducerState().build();"),
  ANSWER_LOOKUP_FROM_CACHE(
      "metadata",
      "routing/LookupCoalescer",
      "completeWaiter(waiter, result)",
      "completeWaiter(waiter, cached == null ? result : Result.ofValue(cached))"),
  COUNT_RECOVERING_VOTER(
      "raft",
      "Quorum",
      "hasMajority(replies, RecoveryState.RECOVERED)",
      "hasMajority(replies, RecoveryState.RECOVERING)"),
  COMPACT_TO_OLDEST_VALUE(
      "replication",
      "compaction/KeyTable",
      "INTS.set(getPage(slot), getEntryIndex(slot), value);",
      ""),
  COMPACT_ONLY_DIRTY_OFFSETS(
      "replication",
      "compaction/RecordSelector",
      ": supersededCleanRecords.get(recordIndex)",
      ": false"),
  REMOVE_TOMBSTONES_AT_ONCE(
      "replication",
      "compaction/RecordSelector",
      "isTombstone && offset < pass.getTombstoneOffset()",
      "isTombstone"),
  COUNT_RESTARTED_REPLICA(
      "replication",
      "recovery/FenceQuorum",
      "lost ? Reply.LOST : Reply.RESTARTED",
      "lost ? Reply.LOST : Reply.ORIGINAL"),
  READ_BEFORE_COMMIT_NOTICE(
      "replication",
      "follower/LeaderStream",
      "lastWriteSequence = replica.appendBatch(batch, context.ticker());",
      "lastWriteSequence = replica.appendBatch(batch, context.ticker());"
          + " replica.applyCommitNotice(replica.stored.getEndOffset());");

  @SuppressWarnings("ImmutableEnumChecker") // A record of strings.
  private final SourcePatch patch;

  Mutation(String module, String classPath, String original, String replacement) {
    patch = new SourcePatch(module, classPath, original, replacement);
  }

  SourcePatch getPatch() {
    return patch;
  }
}
