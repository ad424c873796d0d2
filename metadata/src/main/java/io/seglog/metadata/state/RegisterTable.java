package io.seglog.metadata.state;

import static io.seglog.metadata.operation.Registers.BALLOT_ORDER;
import static io.seglog.metadata.operation.Registers.KEY_ORDER;
import static io.seglog.metadata.operation.Registers.VERSION_ORDER;

import io.seglog.metadata.operation.Registers;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AcceptorGeneration;
import io.seglog.protocol.message.Ballot;
import io.seglog.protocol.message.FinishRebuild;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RegisterEntry;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.RegisterLimits;
import io.seglog.protocol.message.RegisterOperation;
import io.seglog.protocol.message.RegisterReply;
import io.seglog.protocol.message.RegisterReply.Status;
import io.seglog.protocol.message.RegisterTableRecord;
import io.seglog.protocol.message.RegisterValue;
import io.seglog.protocol.message.ScanRegisters;
import io.seglog.protocol.message.shard.Command;
import io.seglog.protocol.message.shard.ShardRecord;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One shard's state as an acceptor of registers. The rule numbers refer to
 * docs/internals/rules/registers.md.
 */
public final class RegisterTable {
  /** The heap of an entry with its tree nodes, apart from the bytes of its name and its data. */
  private static final int ENTRY_OVERHEAD_BYTES = 400;

  private final int shardId;
  private final int generationNumber;
  private final Map<Integer, NavigableMap<RegisterKey, RegisterEntry>> entriesByInterval =
      new TreeMap<>();
  private final NavigableMap<RegisterKey, RegisterEntry> emptyEntries = new TreeMap<>(KEY_ORDER);
  private final Map<Integer, Long> generations;
  private final Set<Integer> rebuiltIntervals;
  private final Map<String, Long> bytesByAccount = new HashMap<>();
  private Ballot floor;
  private long sizeBytes;

  public RegisterTable(int shardId, RegisterTableRecord record) {
    this.shardId = shardId;
    generationNumber = record.getGenerationNumber();
    generations = new TreeMap<>(record.getGenerationsMap());
    rebuiltIntervals = new TreeSet<>(record.getRebuiltIntervalsList());
    floor = record.getFloor();
  }

  /** Returns the empty table of a recovered shard, which serves no interval yet (rule 11). */
  public RegisterTable createRecoveredTable(int newGenerationNumber) {
    return new RegisterTable(
        shardId, RegisterTableRecord.newBuilder().setGenerationNumber(newGenerationNumber).build());
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public int getGenerationNumber() {
    return generationNumber;
  }

  public boolean isRebuilding(int interval) {
    return generationNumber > 0 && !rebuiltIntervals.contains(interval);
  }

  public @Nullable RegisterEntry findEntry(int interval, RegisterKey key) {
    NavigableMap<RegisterKey, RegisterEntry> entries = entriesByInterval.get(interval);
    return entries == null ? null : entries.get(key);
  }

  /** Returns a view of the tombstones, and of the entries that have only a promise. */
  public NavigableMap<RegisterKey, RegisterEntry> getEmptyEntries() {
    return Collections.unmodifiableNavigableMap(emptyEntries);
  }

  /** Executes a validated {@code operation}. A read or a scan ignores {@code limits}. */
  public RegisterReply executeOperation(RegisterOperation operation, RegisterLimits limits) {
    var reply = RegisterReply.newBuilder().setShardId(shardId);
    Status status =
        switch (operation.getKindCase()) {
          case RESTORE -> restoreEntry(operation, limits);
          case FINISH_REBUILD ->
              finishRebuild(operation.getInterval(), operation.getFinishRebuild());
          case RECORD_GENERATION ->
              recordGeneration(operation.getInterval(), operation.getRecordGeneration());
          default ->
              isRebuilding(operation.getInterval())
                  ? Status.REBUILDING
                  : serveOperation(operation, limits, reply);
        };
    RegisterEntry entry =
        operation.hasScan() ? null : findEntry(operation.getInterval(), operation.getKey());
    if (entry != null && entry.hasAccepted() && (operation.hasPrepare() || operation.hasRead())) {
      reply.setAccepted(entry.getAccepted());
    }
    return reply
        .setStatus(status)
        .setPromise(entry == null ? floor : entry.getPromise())
        .putAllGenerations(generations)
        .build();
  }

  Result<Reply> applyCommand(Command command, long timeMillis) {
    RegisterReply reply =
        executeOperation(command.getOperation().getRegister(), command.getRegisterLimits());
    return Result.ofValue(() ->
        OperationResult.newBuilder()
            .setRegister(reply.toBuilder().setTimeMillis(timeMillis))
            .build());
  }

  /** Writes nothing if the shard has never been an acceptor. */
  void writeTo(ShardRecord.Builder header) {
    var record =
        RegisterTableRecord.newBuilder()
            .setEntryCount(entriesByInterval.values().stream().mapToInt(Map::size).sum())
            .putAllGenerations(generations)
            .setGenerationNumber(generationNumber)
            .addAllRebuiltIntervals(rebuiltIntervals);
    if (floor.getCounter() > 0) {
      record.setFloor(floor);
    }
    if (!record.build().equals(RegisterTableRecord.getDefaultInstance())) {
      header.setRegisters(record);
    }
  }

  public List<RegisterEntry> listEntries() {
    return entriesByInterval.values().stream().flatMap(map -> map.values().stream()).toList();
  }

  /** Returns up to {@code limit} entries of {@code interval}, from {@code firstKey} on. */
  public List<RegisterEntry> listEntries(int interval, RegisterKey firstKey, int limit) {
    NavigableMap<RegisterKey, RegisterEntry> entries = entriesByInterval.get(interval);
    return entries == null
        ? List.of()
        : entries.tailMap(firstKey).values().stream().limit(limit).toList();
  }

  /** Adds {@code entry}, or replaces the one with its key. */
  void putEntry(RegisterEntry entry) {
    countEntry(getEntries(entry.getInterval()).put(entry.getKey(), entry), -1);
    countEntry(entry, 1);
    if (entry.getAccepted().hasData()) {
      emptyEntries.remove(entry.getKey());
    } else {
      emptyEntries.put(entry.getKey(), entry);
    }
  }

  private Status serveOperation(
      RegisterOperation operation, RegisterLimits limits, RegisterReply.Builder reply) {
    RegisterEntry entry = findEntry(operation.getInterval(), operation.getKey());
    return switch (operation.getKindCase()) {
      case PREPARE ->
          isPreempted(operation.getPrepare(), entry)
              ? Status.PREEMPTED
              : storeEntry(operation, entry, operation.getPrepare(), null, limits);
      case ACCEPT ->
          isPreempted(operation.getAccept().getVersion().getBallot(), entry)
              ? Status.PREEMPTED
              : storeValue(
                  operation, entry, operation.getAccept(), Ballot.getDefaultInstance(), limits);
      case PURGE -> {
        if (entry != null && entry.getAccepted().getVersion().equals(operation.getPurge())) {
          floor = Registers.selectHigherBallot(floor, entry.getPromise());
          countEntry(getEntries(entry.getInterval()).remove(entry.getKey()), -1);
          emptyEntries.remove(entry.getKey());
        }
        yield Status.GRANTED;
      }
      case READ -> Status.GRANTED;
      case SCAN -> scanKeys(operation, reply);
      case RESTORE, FINISH_REBUILD, RECORD_GENERATION, KIND_NOT_SET ->
          throw new MalformedDataException("register operation kind=" + operation.getKindCase());
    };
  }

  /** Rule 1. A ballot that equals the promise is a resend, or belongs to the promised proposer. */
  private boolean isPreempted(Ballot ballot, @Nullable RegisterEntry entry) {
    return entry == null
        ? BALLOT_ORDER.compare(ballot, floor) <= 0
        : BALLOT_ORDER.compare(ballot, entry.getPromise()) < 0;
  }

  /** Rule 3. A later sequence of the same ballot proves that {@code value} was chosen. */
  private Status storeValue(
      RegisterOperation operation,
      @Nullable RegisterEntry entry,
      RegisterValue value,
      Ballot minPromise,
      RegisterLimits limits) {
    Ballot promise = Registers.selectHigherBallot(value.getVersion().getBallot(), minPromise);
    boolean isSuperseded =
        entry != null
            && VERSION_ORDER.compare(value.getVersion(), entry.getAccepted().getVersion()) <= 0;
    return isSuperseded ? Status.GRANTED : storeEntry(operation, entry, promise, value, limits);
  }

  /** Keeps the accepted value of {@code oldEntry} if {@code value} is null. */
  private Status storeEntry(
      RegisterOperation operation,
      @Nullable RegisterEntry oldEntry,
      Ballot promise,
      @Nullable RegisterValue value,
      RegisterLimits limits) {
    RegisterEntry.Builder builder =
        oldEntry == null
            ? RegisterEntry.newBuilder()
                .setInterval(operation.getInterval())
                .setKey(operation.getKey())
            : oldEntry.toBuilder();
    RegisterEntry entry =
        (value == null ? builder : builder.setAccepted(value)).setPromise(promise).build();
    long growthBytes = estimateBytes(entry) - estimateBytes(oldEntry);
    if (growthBytes > 0 && sizeBytes + growthBytes > selectLimitBytes(operation, entry, limits)) {
      return Status.FULL;
    }
    if (value != null && !operation.getUsesReserve() && isAtQuota(value.getAccount(), limits)) {
      return Status.FULL;
    }
    putEntry(entry);
    return Status.GRANTED;
  }

  private boolean isAtQuota(String account, RegisterLimits limits) {
    return !account.isEmpty()
        && bytesByAccount.getOrDefault(account, 0L) >= limits.getAccountBytes();
  }

  private void countEntry(@Nullable RegisterEntry entry, int sign) {
    long changeBytes = sign * estimateBytes(entry);
    sizeBytes += changeBytes;
    if (entry != null && !entry.getAccepted().getAccount().isEmpty()) {
      bytesByAccount.merge(
          entry.getAccepted().getAccount(),
          changeBytes,
          (oldBytes, _) -> oldBytes + changeBytes == 0 ? null : oldBytes + changeBytes);
    }
  }

  /** A purge needs an entry on all acceptors, so refusing an empty one could keep a shard full. */
  private static long selectLimitBytes(
      RegisterOperation operation, RegisterEntry entry, RegisterLimits limits) {
    if (!operation.getUsesReserve()) {
      return limits.getNewKeyBytes();
    }
    return entry.getAccepted().hasData() && !operation.getIgnoresLimits()
        ? limits.getExistingKeyBytes()
        : Long.MAX_VALUE;
  }

  private Status scanKeys(RegisterOperation operation, RegisterReply.Builder reply) {
    ScanRegisters scan = operation.getScan();
    NavigableMap<RegisterKey, RegisterEntry> entries =
        entriesByInterval.getOrDefault(operation.getInterval(), new TreeMap<>(KEY_ORDER));
    for (RegisterKey key : entries.tailMap(operation.getKey()).keySet()) {
      if (key.getNamespace() > scan.getLastNamespace()
          || (key.getNamespace() == scan.getLastNamespace()
              && key.getHash() > scan.getLastHash())) {
        break;
      }
      if (reply.getKeysCount() == scan.getLimit()) {
        reply.setHasMoreKeys(true);
        break;
      }
      reply.addKeys(key);
    }
    return Status.GRANTED;
  }

  private Status restoreEntry(RegisterOperation operation, RegisterLimits limits) {
    RegisterEntry entry = findEntry(operation.getInterval(), operation.getKey());
    return isRebuilding(operation.getInterval())
        ? storeValue(operation, entry, operation.getRestore(), floor, limits)
        : Status.GRANTED;
  }

  private Status finishRebuild(int interval, FinishRebuild finish) {
    floor = Registers.selectHigherBallot(floor, finish.getFloor());
    finish.getGenerationsMap().forEach((id, term) -> generations.merge(id, term, Math::max));
    rebuiltIntervals.add(interval);
    return Status.GRANTED;
  }

  /** A rebuilding acceptor records it too, because it may finish its rebuild before the sender. */
  private Status recordGeneration(int interval, AcceptorGeneration generation) {
    floor = Registers.selectHigherBallot(floor, generation.getFloor());
    generations.merge(generation.getShardId(), generation.getFoundingTerm(), Math::max);
    return isRebuilding(interval) ? Status.REBUILDING : Status.GRANTED;
  }

  private NavigableMap<RegisterKey, RegisterEntry> getEntries(int interval) {
    return entriesByInterval.computeIfAbsent(interval, _ -> new TreeMap<>(KEY_ORDER));
  }

  private static long estimateBytes(@Nullable RegisterEntry entry) {
    return entry == null
        ? 0
        : ENTRY_OVERHEAD_BYTES
            + 2L * (entry.getKey().getName().length() + entry.getAccepted().getAccount().length())
            + entry.getAccepted().getData().size();
  }
}
