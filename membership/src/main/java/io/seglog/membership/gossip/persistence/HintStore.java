package io.seglog.membership.gossip.persistence;

import io.seglog.membership.gossip.identity.LocalMember;
import io.seglog.membership.gossip.table.MemberEntry;
import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.membership.gossip.table.StateDigest;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GossipState;
import io.seglog.protocol.message.MemberRecord;
import io.seglog.protocol.message.MembershipHints;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.disk.AtomicFile;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.rpc.Endpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Persists the gossiped state, so that a restart needs no live seed. The file may be stale, absent
 * or damaged: the cluster's state then replaces it.
 */
public final class HintStore {
  public static final String PATH = "membership.hints";

  private static final Logger LOG = LoggerFactory.getLogger(HintStore.class);
  private static final int VERSION = 1;
  private static final int MIN_INTERVAL_TICKS = 1;

  /** The interval between writes grows with the table, which bounds the byte rate. */
  private static final int MEMBERS_PER_INTERVAL_TICK = 10;

  private static final long UNSAVED_VERSION = -1;

  private final AtomicFile file;
  private final Executor worker;
  private final EventLoop eventLoop;
  private final LocalMember local;
  private final StateDigest digest;
  private final LongAdder failureCount;
  private final Map<Integer, MemberRecord> joiningMembersById = new TreeMap<>();
  private List<Consumer<Result<Empty>>> nextWriteCallbacks = new ArrayList<>();
  private List<Consumer<Result<Empty>>> currentWriteCallbacks = List.of();
  private long savedVersion = UNSAVED_VERSION;
  private int remainingIntervalTicks;
  private boolean writing;
  private boolean lastWriteFailed;

  public HintStore(
      Disk disk, Executor worker, Environment environment, LocalMember local, StateDigest digest) {
    file = new AtomicFile(disk, PATH, VERSION);
    this.worker = worker;
    eventLoop = environment.eventLoop();
    this.local = local;
    this.digest = digest;
    failureCount =
        environment
            .metrics()
            .registerCounter("gossip_hint_failures", "Failed reads and writes of " + PATH + ".");
  }

  /** Returns the native addresses of the other members that the file lists. Blocks. */
  public static List<Address> readMemberAddresses(Disk disk) {
    try {
      return readHints(new AtomicFile(disk, PATH, VERSION)).getState().getMembersList().stream()
          .map(member -> Endpoint.ofControlLoop(member.getInfo()).address())
          .toList();
    } catch (IOException | MalformedDataException _) {
      // loadHints reports the failure.
      return List.of();
    }
  }

  private static MembershipHints readHints(AtomicFile file) throws IOException {
    return MembershipHints.parseFrom(file.readPayload().orElse(new byte[0]));
  }

  /** Fills the empty tables from the file. Blocks. */
  public void loadHints() {
    MembershipHints hints;
    try {
      hints = readHints(file);
    } catch (IOException | MalformedDataException e) {
      failureCount.increment();
      LOG.warn("starting without {}: {}", PATH, e.getMessage());
      return;
    }
    hints.getState().getMembersList().forEach(digest.table()::putRecord);
    hints.getState().getLostStoragesList().forEach(digest.table()::addLostStorage);
    hints.getState().getShardsList().forEach(digest.shards()::storeShard);
    hints.getState().getSettingsList().forEach(digest.settings()::storeSetting);
    digest
        .settings()
        .setQuotaEstimates(hints.getQuotaEstimatesMap(), hints.getQuotaEstimateTimestampMillis());
    if (hints.getState().getShardsCount() > 0 && !hints.getUnadmitted()) {
      local.markAdmitted();
    }
    if (hints.getRemovalStarted()) {
      local.markRemovalStarted();
    }
    local.restoreState(hints.getLocalState(), hints.getLocalVersion());
    local.supersedeVersion(hints.getLocalVersion());
  }

  /**
   * Writes {@code record} with the table until the table has a member that supersedes it. Returns
   * the record that it replaces.
   */
  @Nullable MemberRecord addJoiningMember(MemberRecord record) {
    return joiningMembersById.put(record.getIdentity().getBrokerId(), record);
  }

  public void handleTick() {
    remainingIntervalTicks = Math.max(0, remainingIntervalTicks - 1);
    saveIfDue();
  }

  /** Starts a write without waiting for the interval, for a change that only this broker knows. */
  public void saveImmediately() {
    savedVersion = UNSAVED_VERSION;
    remainingIntervalTicks = 0;
    saveIfDue();
  }

  /** Reports the result of a write that starts after this call. */
  public void awaitDurability(Consumer<Result<Empty>> callback) {
    nextWriteCallbacks.add(callback);
    saveImmediately();
  }

  private void saveIfDue() {
    long version =
        digest.table().getTopologyVersion()
            // The next run compares the peers' incarnations, to detect a restart of all brokers.
            + digest.table().getRestartCount()
            + digest.shards().getVersion()
            + digest.settings().getVersion()
            + digest.settings().getQuotaEstimateVersion()
            + local.getEntry().version()
            + (local.isAdmitted() ? 1 : 0);
    if (writing || remainingIntervalTicks > 0 || version == savedVersion) {
      return;
    }
    writing = true;
    currentWriteCallbacks = nextWriteCallbacks;
    nextWriteCallbacks = new ArrayList<>();
    savedVersion = version;
    remainingIntervalTicks =
        MIN_INTERVAL_TICKS + digest.table().getSize() / MEMBERS_PER_INTERVAL_TICK;
    MembershipHints hints =
        MembershipHints.newBuilder()
            .setState(collectState())
            .setLocalVersion(local.getEntry().version())
            .setLocalState(local.getPersistentState())
            .setRemovalStarted(local.isRemovalStarted())
            .putAllQuotaEstimates(digest.settings().getQuotaEstimates())
            .setQuotaEstimateTimestampMillis(digest.settings().getQuotaEstimateTimestampMillis())
            .setUnadmitted(!local.isAdmitted())
            .build();
    worker.execute(() -> writeHints(hints));
  }

  private GossipState.Builder collectState() {
    joiningMembersById.values().removeIf(this::isSuperseded);
    return digest.collectState(_ -> true, brokerId -> brokerId != local.getBrokerId()).toBuilder()
        .addAllMembers(joiningMembersById.values());
  }

  private boolean isSuperseded(MemberRecord joiningMember) {
    MemberTable table = digest.table();
    MemberEntry entry = table.findEntry(joiningMember.getIdentity().getBrokerId());
    return table.isLost(joiningMember.getIdentity())
        || (entry != null && !table.isLost(entry.member().identity()));
  }

  private void writeHints(MembershipHints hints) {
    try {
      file.writePayload(hints.toByteArray());
      eventLoop.execute(() -> completeWrite(null));
    } catch (IOException e) {
      eventLoop.execute(() -> completeWrite(e));
    }
  }

  private void completeWrite(@Nullable IOException failure) {
    writing = false;
    if (failure != null) {
      failureCount.increment();
      savedVersion = UNSAVED_VERSION;
      if (!lastWriteFailed) {
        LOG.warn("cannot write {}: {}", PATH, failure.getMessage());
      }
    }
    lastWriteFailed = failure != null;
    Result<Empty> result =
        failure == null
            ? Result.DONE
            : Result.ofFailure(
                ErrorCode.OUTCOME_UNKNOWN, "cannot write " + PATH + ": " + failure.getMessage());
    currentWriteCallbacks.forEach(callback -> callback.accept(result));
    saveIfDue();
  }
}
