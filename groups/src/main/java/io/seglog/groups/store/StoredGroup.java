package io.seglog.groups.store;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupStatePage;
import io.seglog.protocol.message.GroupStateRecords.Record;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What a coordinator has found in a group's shard. It starts one {@link GroupWriter}. */
public final class StoredGroup {
  private final GroupShards shards;
  private final GroupClaim claim;
  private long claimEpoch;
  private List<Record> records = List.of();
  private boolean wasMarked;

  /** A group of which nothing is stored, or whose shard is down. */
  public StoredGroup(GroupShards shards, String group) {
    this.shards = shards;
    claim = new GroupClaim(shards, group);
  }

  /**
   * Claims the group's records, which fences their writer, and reads them. The result has none if
   * they are marked as outdated or the shard is down. A failure is retryable.
   *
   * @param admission fails if this broker could not hold the records, which then stay unclaimed
   */
  public static void loadGroup(
      GroupShards shards,
      String group,
      Supplier<Result<Empty>> admission,
      Consumer<Result<StoredGroup>> callback) {
    // The second attempt lasts until the shard is known to be down.
    new StoredGroup(shards, group).attemptLoad(/* retryCount= */ 1, admission, callback);
  }

  /** Returns 0 if there are no records. */
  public long getClaimEpoch() {
    return claimEpoch;
  }

  public List<Record> getRecords() {
    return records;
  }

  /** Returns whether the group can have members although the load has found no records. */
  public boolean mayLackMembers() {
    return wasMarked || shards.isShardDown(claim.getKey());
  }

  public GroupWriter createWriter(GroupWriter.Source source) {
    return new GroupWriter(shards, claim, claimEpoch != 0, source);
  }

  private void attemptLoad(
      int retryCount, Supplier<Result<Empty>> admission, Consumer<Result<StoredGroup>> callback) {
    Consumer<Result<StoredGroup>> completion =
        result -> {
          if (result.isSuccess()) {
            callback.accept(result);
          } else if (shards.isShardDown(claim.getKey())) {
            callback.accept(Result.ofValue(this));
          } else if (retryCount > 0) {
            attemptLoad(retryCount - 1, admission, callback);
          } else {
            callback.accept(
                Result.ofFailure(
                    ErrorCode.COORDINATOR_LOADING,
                    "the group's members are not loaded yet: "
                        + Failures.formatFailure(result.getFailure())));
          }
        };
    claim.readEntry(
        Result.forwardFailure(
            completion,
            entry -> {
              if (entry.getEpoch() == 0) {
                callback.accept(Result.ofValue(this));
              } else {
                Result.<Empty, StoredGroup>forwardFailure(
                        callback, _ -> loadEntry(entry, completion))
                    .accept(admission.get());
              }
            }));
  }

  private void loadEntry(GroupStatePage entry, Consumer<Result<StoredGroup>> callback) {
    claim.checkMarked(
        entry,
        isMarked -> {
          if (isMarked) {
            wasMarked = true;
            claim.removeEntry(entry.getEpoch(), result -> callback.accept(result.map(_ -> this)));
          } else {
            claim.claimEntry(
                entry.getEpoch(),
                Result.forwardFailure(callback, epoch -> readRecords(epoch, callback)));
          }
        });
  }

  private void readRecords(long epoch, Consumer<Result<StoredGroup>> callback) {
    claim.readRecords(
        Result.forwardFailure(
            callback,
            storedRecords -> {
              claimEpoch = epoch;
              records = storedRecords;
              callback.accept(Result.ofValue(this));
            }));
  }
}
