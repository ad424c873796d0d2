package io.seglog.groups.query;

import io.seglog.metadata.admin.Listing;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupListing;
import io.seglog.protocol.message.GroupSummary;
import io.seglog.protocol.message.GroupTopicSummary;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Finds the groups that exist only as committed offsets in the shards. */
public record GroupLister(ShardAccess shards) {
  public static <T> Result<T> createUnknownGroupResult(String group) {
    return Result.ofFailure(
        ErrorCode.UNKNOWN_GROUP,
        "group %s has no members and no committed offsets".formatted(Failures.quoteText(group)));
  }

  /** Merges the coordinators' listings, and adds the other groups that have offsets. */
  public void addStoredGroups(
      List<GroupListing> coordinatorListings, Consumer<Result<GroupListing>> callback) {
    shards.listEntries(
        "",
        result ->
            callback.accept(result.map(entries -> mergeListings(coordinatorListings, entries))));
  }

  /** Describes a group that its coordinator does not know. */
  public void findStoredGroup(String group, Consumer<Result<GroupSummary>> callback) {
    shards.listEntries(
        group,
        result -> callback.accept(result.flatMap(entries -> summarizeStoredGroup(group, entries))));
  }

  /** A group is unknown only if every shard says so. */
  static Result<GroupSummary> summarizeStoredGroup(
      String group, Listing<GroupTopicSummary> entries) {
    if (!ShardAccess.selectTopicNames(entries.items()).isEmpty()) {
      return Result.ofValue(createEmptySummary(group));
    }
    List<String> problems = ShardAccess.describeGaps(entries);
    return problems.isEmpty()
        ? createUnknownGroupResult(group)
        : Result.ofFailure(ErrorCode.SHARD_UNAVAILABLE, problems.getFirst());
  }

  private static GroupListing mergeListings(
      List<GroupListing> coordinatorListings, Listing<GroupTopicSummary> entries) {
    var merged = GroupListing.newBuilder().addAllProblems(ShardAccess.describeGaps(entries));
    var groupsByName = new TreeMap<String, GroupSummary>();
    for (GroupListing listing : coordinatorListings) {
      merged.addAllProblems(listing.getProblemsList());
      listing.getGroupsList().forEach(group -> groupsByName.put(group.getGroup(), group));
    }
    for (GroupTopicSummary entry : entries.items()) {
      if (entry.getOffsetCount() > 0) {
        groupsByName.computeIfAbsent(entry.getKey().getGroup(), GroupLister::createEmptySummary);
      }
    }
    return merged.addAllGroups(groupsByName.values()).build();
  }

  /** Describes a group whose members have yet to join the successor of a failed coordinator. */
  public static GroupSummary createRebalancingSummary(String group) {
    return createEmptySummary(group).toBuilder().setState("PreparingRebalance").build();
  }

  public static GroupSummary createEmptySummary(String group) {
    return GroupSummary.newBuilder()
        .setGroup(group)
        .setState("Empty")
        .setType("classic")
        .setProtocolType("consumer")
        .build();
  }
}
