package io.seglog.membership.gossip.persistence;

import io.seglog.membership.gossip.identity.LocalMember;
import io.seglog.membership.gossip.sync.StateMerger;
import io.seglog.membership.gossip.table.MemberEntry;
import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.membership.gossip.transport.GossipCodec;
import io.seglog.membership.gossip.transport.GossipMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GossipState;
import io.seglog.protocol.message.MemberRecord;
import io.seglog.protocol.message.SyncGossipStateResponse;
import io.seglog.runtime.Address;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Writes state to the hint files of a few other brokers. Gossip alone would leave it in memory for
 * a while, where a power loss erases it, or on one disk, which may be rolled back.
 */
public final class StateReplicator {
  private static final int MAX_RECEIVER_COUNT = 4;
  private static final int TARGET_COPY_COUNT = 2;

  /** Limits the wait for further copies after the first, since a receiver may have just failed. */
  private static final long EXTRA_COPY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final LocalMember local;
  private final MemberTable table;
  private final StateMerger merger;
  private final HintStore hints;
  private final RpcNode rpcNode;

  public StateReplicator(
      LocalMember local, MemberTable table, StateMerger merger, HintStore hints, RpcNode rpcNode) {
    this.local = local;
    this.table = table;
    this.merger = merger;
    this.hints = hints;
    this.rpcNode = rpcNode;
    rpcNode.registerMethod(GossipMethods.STORE_GOSSIP_STATE, this::answerRequest);
  }

  /**
   * Sends {@code state} to ALIVE members and, if they are too few, to {@code extraAddresses}.
   * Reports the number of other brokers that have made it durable.
   */
  void replicateState(GossipState state, List<Address> extraAddresses, IntConsumer callback) {
    Stream<Address> memberAddresses = selectReceivers().stream().map(MemberEntry::getAddress);
    List<Address> addresses =
        Stream.concat(memberAddresses, extraAddresses.stream())
            .distinct()
            .limit(MAX_RECEIVER_COUNT)
            .toList();
    sendState(state, addresses, callback);
  }

  /**
   * Succeeds once two brokers have written {@code state}, which the local tables must hold. The
   * local disk may hang, so it is awaited only if the other copies are too few.
   */
  public void persistState(
      GossipState state, String description, Consumer<Result<Empty>> callback) {
    hints.saveImmediately();
    replicateState(
        state,
        List.of(),
        remoteCount -> {
          if (remoteCount >= TARGET_COPY_COUNT) {
            callback.accept(Result.DONE);
          } else {
            hints.awaitDurability(localWrite ->
                callback.accept(
                    checkCopyCount(remoteCount + (localWrite.isSuccess() ? 1 : 0), description)));
          }
        });
  }

  private Result<Empty> checkCopyCount(int copyCount, String description) {
    int memberCount = 1 + table.getAliveIds().getSize() + table.getUnreachableIds().getSize();
    int requiredCount = Math.min(TARGET_COPY_COUNT, memberCount);
    return copyCount >= requiredCount
        ? Result.DONE
        : Result.ofFailure(
            ErrorCode.OUTCOME_UNKNOWN,
            "only %d of the required %d brokers have stored the %s; start or add a broker, and repeat the request"
                .formatted(copyCount, requiredCount, description));
  }

  /** As {@link #replicateState}, but sends only to {@code addresses}. */
  void sendState(GossipState state, List<Address> addresses, IntConsumer callback) {
    var attempt = new Attempt(addresses.size(), callback);
    attempt.finishIfComplete();
    for (Address address : addresses) {
      rpcNode.callOnNewChannel(
          Endpoint.ofControlLoop(address),
          GossipMethods.STORE_GOSSIP_STATE,
          state,
          GossipMethods.TIMEOUT_NANOS,
          attempt::handleResult);
    }
  }

  /** Prefers ACTIVE members. Brokers that are decommissioned together take their copies along. */
  private List<MemberEntry> selectReceivers() {
    List<MemberEntry> receivers = sampleAliveMembers(MAX_RECEIVER_COUNT);
    if (receivers.stream().anyMatch(StateReplicator::isLeaving)) {
      receivers = new ArrayList<>(sampleAliveMembers(Integer.MAX_VALUE));
      // The table of a joining broker can be stale, so each attempt must try other members.
      Collections.shuffle(receivers, rpcNode.getEnvironment().random());
      receivers.sort(Comparator.comparing(StateReplicator::isLeaving));
    }
    return receivers;
  }

  private List<MemberEntry> sampleAliveMembers(int maxCount) {
    return table.getAliveIds().sampleIds(maxCount, rpcNode.getEnvironment().random()).stream()
        .map(table::getEntry)
        .toList();
  }

  private static boolean isLeaving(MemberEntry entry) {
    return entry.member().state() != BrokerState.ACTIVE;
  }

  /** The response has each member that has a broker id of the request and another storage id. */
  private void answerRequest(RpcCall<GossipState, SyncGossipStateResponse> call) {
    GossipState state = call.getRequest();
    if (!GossipCodec.isValidState(state)) {
      call.sendFailure(ErrorCode.INVALID_REQUEST, "request has an item with an invalid field");
      return;
    }
    // A sender that has not joined cannot gossip these.
    state.getLostStoragesList().forEach(lost -> merger.mergeLostStorage(lost, /* isRumor= */ true));

    state.getSettingsList().forEach(setting -> merger.mergeSetting(setting, /* isRumor= */ true));
    var response = SyncGossipStateResponse.newBuilder().setResponder(local.getIdentity());
    for (MemberRecord record : state.getMembersList()) {
      MemberRecord previous = hints.addJoiningMember(record);
      if (previous != null && isPredecessor(previous, record)) {
        // No table may have it, and only its successor can declare it lost.
        response.getStateBuilder().addMembers(previous);
      }
      addConflictingRecord(new MemberTable.StorageKey(record.getIdentity()), response);
    }
    state
        .getLostStoragesList()
        .forEach(lost -> addConflictingRecord(new MemberTable.StorageKey(lost), response));
    hints.awaitDurability(result -> call.sendResult(result.map(_ -> response.build())));
  }

  private static boolean isPredecessor(MemberRecord previous, MemberRecord record) {
    return previous.getIdentity().getStorageId() != record.getIdentity().getStorageId()
        && Endpoint.ofControlLoop(previous.getInfo())
            .equals(Endpoint.ofControlLoop(record.getInfo()));
  }

  private void addConflictingRecord(
      MemberTable.StorageKey key, SyncGossipStateResponse.Builder response) {
    MemberEntry entry = table.findEntry(key.brokerId());
    if (entry != null && entry.member().identity().getStorageId() != key.storageId()) {
      response.getStateBuilder().addMembers(entry.toRecord());
    }
  }

  private final class Attempt {
    private final IntConsumer callback;
    private final Set<Integer> holderIds = new HashSet<>();
    private int pendingCallCount;
    private boolean finished;

    Attempt(int callCount, IntConsumer callback) {
      pendingCallCount = callCount;
      this.callback = callback;
    }

    void handleResult(Result<SyncGossipStateResponse> result) {
      pendingCallCount--;
      var responder = result.flatMap(merger::mergeResponse);
      // Two addresses may be aliases of each other, or of the local one.
      if (responder.isSuccess() && responder.getValue().getBrokerId() != local.getBrokerId()) {
        holderIds.add(responder.getValue().getBrokerId());
        rpcNode.getEnvironment().eventLoop().schedule(EXTRA_COPY_TIMEOUT_NANOS, this::reportCopies);
      }
      finishIfComplete();
    }

    void finishIfComplete() {
      if (pendingCallCount == 0 || holderIds.size() >= TARGET_COPY_COUNT) {
        reportCopies();
      }
    }

    private void reportCopies() {
      if (!finished) {
        finished = true;
        callback.accept(holderIds.size());
      }
    }
  }
}
