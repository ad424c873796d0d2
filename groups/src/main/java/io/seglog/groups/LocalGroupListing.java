package io.seglog.groups;

import io.seglog.groups.coordinator.CoordinatorHistory.RecentGroups;
import io.seglog.groups.coordinator.CoordinatorLocator;
import io.seglog.groups.query.GroupLister;
import io.seglog.groups.query.ShardAccess;
import io.seglog.membership.Member;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupDescription;
import io.seglog.protocol.message.GroupListing;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.GroupSummary;
import io.seglog.protocol.message.GroupTopicSummary;
import io.seglog.runtime.loop.FanOut;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * This broker's part of a listing that a Kafka client merges from all brokers. The answers have
 * different times, and the coordinator of a group that moves may have answered before it got the
 * group. So the part includes {@code recentGroups}, in the state that their coordinators report.
 */
final class LocalGroupListing {
  private final CoordinatorLocator locator;
  private final CoordinatorMethod<Empty, GroupListing> listMethod;
  private final CoordinatorMethod<GroupName, GroupDescription> describeMethod;
  private final RecentGroups recentGroups;
  private final Map<String, GroupSummary> groupsByName = new TreeMap<>();

  /** The groups with offsets that no coordinator has reported. */
  private final Set<String> storedNames = new TreeSet<>();

  /** The groups that the shards have seen with members, and that no coordinator has loaded. */
  private final Set<String> unloadedNames = new TreeSet<>();

  LocalGroupListing(
      CoordinatorLocator locator,
      CoordinatorMethod<Empty, GroupListing> listMethod,
      CoordinatorMethod<GroupName, GroupDescription> describeMethod,
      RecentGroups recentGroups) {
    this.locator = locator;
    this.listMethod = listMethod;
    this.describeMethod = describeMethod;
    this.recentGroups = recentGroups;
  }

  /** {@code hosted} must be current: a group leaves this broker only once its successor has it. */
  void listGroups(
      GroupListing hosted, ShardAccess shards, Consumer<Result<List<GroupSummary>>> callback) {
    hosted.getGroupsList().forEach(group -> groupsByName.put(group.getGroup(), group));
    FanOut.<Member, Boolean>collectValues(
        recentGroups.successors(),
        this::addGroupsOfSuccessor,
        answers -> {
          if (answers.contains(false)) {
            callback.accept(
                Result.ofFailure(
                    ErrorCode.COORDINATOR_LOADING,
                    "the next coordinator of a group did not answer"));
          } else {
            shards.scanStoredGroups(
                null,
                this::addStoredGroup,
                Result.forwardFailure(callback, _ -> addUnloadedGroups(callback)));
          }
        });
  }

  /** Reports whether {@code broker} has answered. */
  private void addGroupsOfSuccessor(Member broker, Consumer<Boolean> callback) {
    listMethod.callBroker(
        broker,
        Empty.getDefaultInstance(),
        result -> {
          if (result.isSuccess()) {
            result.getValue().getGroupsList().stream()
                .filter(group -> isSelected(group.getGroup()))
                .forEach(group -> groupsByName.putIfAbsent(group.getGroup(), group));
          }
          callback.accept(result.isSuccess());
        });
  }

  private boolean isSelected(String name) {
    return locator.checkLocalCoordinator(name).isSuccess() || recentGroups.containsGroup(name);
  }

  private void addStoredGroup(GroupTopicSummary entry) {
    String name = entry.getKey().getGroup();
    if (!groupsByName.containsKey(name) && isSelected(name)) {
      if (entry.getHasMembers()) {
        unloadedNames.add(name);
      }
      if (entry.getOffsetCount() > 0) {
        storedNames.add(name);
      }
    }
  }

  private void addUnloadedGroups(Consumer<Result<List<GroupSummary>>> callback) {
    FanOut.<String, String>collectValues(
        List.copyOf(unloadedNames),
        (name, done) ->
            describeMethod.callCoordinator(
                name,
                GroupName.newBuilder().setGroup(name).build(),
                result -> {
                  if (result.isFailure()) {
                    groupsByName.put(name, GroupLister.createRebalancingSummary(name));
                  } else if (result.getValue().hasSummary()) {
                    groupsByName.put(name, result.getValue().getSummary());
                  }
                  done.accept(name);
                }),
        _ -> {
          storedNames.forEach(
              name -> groupsByName.computeIfAbsent(name, GroupLister::createEmptySummary));
          callback.accept(Result.ofValue(List.copyOf(groupsByName.values())));
        });
  }
}
