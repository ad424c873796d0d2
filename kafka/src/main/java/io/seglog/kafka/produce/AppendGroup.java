package io.seglog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ForwardedAppend;
import io.seglog.protocol.message.Route;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.AppendOptions.GapPolicy;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.RangeLeaders;
import io.seglog.replication.fairness.AppendSender;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.kafka.common.requests.ProduceRequest;
import org.jspecify.annotations.Nullable;

/**
 * The appends of one request that one loop owns. They reach that loop in one task, and their
 * results return in one task.
 */
final class AppendGroup implements KafkaAppendListener {
  private final AdapterContext context;
  private final IntFunction<LoopAppenders> appendersByLoop;
  private final RangeServices owner;
  private final KafkaConnection connection;
  private final long clientKey;
  private final AppendSender sender;
  private final PendingProduce produce;
  private final ClientProfile profile;
  private final long retryTimeoutNanos;
  private final long notBeforeNanos;
  private final List<PartitionAppend> appends = new ArrayList<>();

  // Confined to the loop of the owner.
  private List<Runnable> heldReports = new ArrayList<>();
  private boolean holdsReports = true;

  AppendGroup(
      AdapterContext context,
      RangeServices owner,
      PendingProduce produce,
      IntFunction<LoopAppenders> appendersByLoop) {
    this.appendersByLoop = appendersByLoop;
    this.context = context;
    this.owner = owner;
    this.produce = produce;
    profile = produce.getProfile();
    retryTimeoutNanos = produce.getRetryTimeoutNanos();
    notBeforeNanos = produce.getNotBeforeNanos();
    KafkaCall<ProduceRequest> call = produce.getCall();
    connection = call.getConnection();
    sender =
        connection
            .getState(LoopSenders.class, LoopSenders::new)
            .getSender(owner.context().loopIndex());
    clientKey =
        ((long) connection.getRemoteAddress().host().hashCode() << Integer.SIZE)
            + call.getHeader().clientId().hashCode();
  }

  boolean expectsResponse() {
    return produce.expectsResponse();
  }

  boolean usesGateway() {
    return profile.usesGateway();
  }

  /** Returns whether the client has lost its connection, or was told of the shard's outage. */
  boolean isAbandoned(int tag) {
    return produce.isAbandoned() || (produce.awaitsShard() && !mayAwaitSegment(tag));
  }

  TopicSelector getTopic(int tag) {
    return appends.get(tag).getTopic();
  }

  /** See {@link PartitionAppend#getDescribedRoute}. */
  @Nullable Route getDescribedRoute(int tag) {
    return appends.get(tag).getDescribedRoute();
  }

  @Nullable DuplicateCheck getDuplicateCheck(int tag) {
    return appends.get(tag).getDuplicateCheck();
  }

  /** Returns the options for an attempt that starts now. */
  AppendOptions createOptions(int tag) {
    PartitionAppend append = appends.get(tag);
    BatchSequence sequence = append.getSequence();
    GapPolicy gapPolicy =
        profile.failsOnSequenceError() ? GapPolicy.ALLOW_AFTER_UNCLEAN_SEAL : GapPolicy.REFUSE;
    return AppendOptions.ofWriter(
            sequence == null ? clientKey : sequence.producerId(),
            /* isClientInLocalDatacenter= */ false,
            sender)
        .withTransactionMode(append.getTransactionMode())
        .withMinTransactionNumber(append.getMinTransactionNumber())
        .withOrder(append.getOrder(), gapPolicy)
        .withSegmentWait(mayAwaitSegment(tag));
  }

  /** Returns for how long this broker may retry a batch. */
  long getRetryTimeoutNanos() {
    return retryTimeoutNanos;
  }

  /** See {@link ProduceResponder#getCaughtUpNanos}. */
  long getNotBeforeNanos() {
    return notBeforeNanos;
  }

  /** The result of a batch whose topic id is deleted. {@code batch} is an unpooled copy. */
  void onTopicDeleted(int tag, Failure failure, ByteBuf batch) {
    addReport(() -> appends.get(tag).handleDeletedTopic(failure, batch));
  }

  /** The result of a batch that another broker has committed. */
  void onAppendForwarded(int tag, ForwardedAppend result) {
    addReport(() -> appends.get(tag).reportForwardedCommit(result));
  }

  @Override
  public void onPossibleDuplicate(int tag, long newestOffset) {
    addReport(() -> appends.get(tag).reportPossibleDuplicate(newestOffset));
  }

  void addAppend(PartitionAppend append) {
    appends.add(append);
  }

  void submitAppends() {
    context.runOnLoop(owner, this::appendBatches);
  }

  /** Reports each result from now on without waiting for the others. */
  void stopHoldingReports() {
    context.runOnLoop(
        owner,
        () -> {
          holdsReports = false;
          sendReports();
        });
  }

  @Override
  public void onResendRequired(int tag, LeaderRange range) {
    Route route = range.getRoute();
    boolean recentlyRecovered = range.isRecentlyRecovered();
    addReport(() -> appends.get(tag).reportResendRequest(route, recentlyRecovered));
  }

  /** As {@link #onResendRequired}, for a producer that gets no leader hint. */
  void requestResend(int tag) {
    addReport(() -> appends.get(tag).reportResendRequest(null, /* recentlyRecovered= */ false));
  }

  boolean mayAwaitSegment(int tag) {
    return !appends.get(tag).isShardUnavailable();
  }

  @Override
  public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
    long startOffset = range.getStartOffset();
    addReport(() -> appends.get(tag).reportCommit(baseOffset, startOffset));
  }

  @Override
  public void onAppendFailed(int tag, Failure failure) {
    PartitionAppend append = appends.get(tag);
    ByteBuf retainedBatch = append.getRetainedBatch();
    if (retainedBatch != null && failure.getCode() == ErrorCode.UNKNOWN_TOPIC) {
      onTopicDeleted(tag, failure, retainedBatch);
      return;
    }
    BatchSequence sequence = append.getSequence();
    if (failure.hasRoute() && sequence != null && profile.handlesAllRetries()) {
      RedirectedBatches.announceRedirect(
          owner, failure.getRoute().getLeaderId(), requireNonNull(append.getRangeId()), sequence);
    }
    addReport(() -> append.reportFailure(failure));
  }

  private void addReport(Runnable report) {
    heldReports.add(report);
    if (!holdsReports || heldReports.size() == appends.size()) {
      sendReports();
    }
  }

  private void sendReports() {
    List<Runnable> reports = heldReports;
    heldReports = new ArrayList<>();
    context.returnFromLoop(owner, () -> reports.forEach(Runnable::run));
  }

  private void appendBatches() {
    for (int tag = 0; tag < appends.size(); tag++) {
      appends.get(tag).submitBatch(owner, appendersByLoop, this, tag);
    }
    RangeLeaders leaders = owner.leaders();
    Runnable resumeTask = () -> context.returnFromLoop(owner, connection::resumeReading);
    if (leaders.completeRequest(sender, resumeTask)) {
      context.returnFromLoop(owner, connection::pauseReading);
    } else if (leaders.isBacklogged()) {
      context.returnFromLoop(owner, connection::pauseReading);
      leaders.awaitCapacity(resumeTask);
    }
  }

  @Override
  public void onAppendTime(int tag, long timeMillis) {
    PartitionAppend append = appends.get(tag);
    context.returnFromLoop(owner, () -> append.getResponse().setLogAppendTimeMs(timeMillis));
  }
}
