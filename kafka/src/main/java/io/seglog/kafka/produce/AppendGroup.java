package io.seglog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.connection.ClientLibrary;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ForwardedAppend;
import io.seglog.protocol.message.Route;
import io.seglog.replication.AppendListener;
import io.seglog.replication.BatchOrder;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.RangeLeaders;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.SequenceStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.kafka.common.requests.ProduceRequest;
import org.jspecify.annotations.Nullable;

/**
 * The appends of one request that one loop owns. They reach that loop in one task, and their
 * results return in one task.
 */
final class AppendGroup implements AppendListener {
  private final AdapterContext context;
  private final IntFunction<LoopAppenders> appendersByLoop;
  private final RangeServices owner;
  private final KafkaConnection connection;
  private final String clientId;
  private final boolean mayOvertake;
  private final boolean isFromLibrdkafka;
  private final ProduceRequest request;
  private final boolean isFromKafkaJs;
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
    isFromKafkaJs = produce.isFromKafkaJs();
    retryTimeoutNanos = produce.getRetryTimeoutNanos();
    notBeforeNanos = produce.getNotBeforeNanos();
    KafkaCall<ProduceRequest> call = produce.getCall();
    connection = call.getConnection();
    mayOvertake = connection.getClientLibrary().handlesAllRetries();
    isFromLibrdkafka = connection.getClientLibrary() == ClientLibrary.LIBRDKAFKA;
    clientId = call.getHeader().clientId();
    request = call.getRequest();
  }

  boolean expectsResponse() {
    return request.acks() != 0;
  }

  boolean isFromKafkaJs() {
    return isFromKafkaJs;
  }

  @Nullable SequenceReuse getSequenceReuse(int tag) {
    return appends.get(tag).getSequenceReuse();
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

  /** The result of a batch that only its producer can send to the leader in {@code failure}. */
  void onRedirectRequired(int tag, Failure failure) {
    addReport(() -> appends.get(tag).reportRedirect(failure));
  }

  /** The result of a batch that another broker has committed. */
  void onAppendForwarded(int tag, ForwardedAppend result) {
    if (result.hasAppendTimeMillis()) {
      onAppendTime(tag, result.getAppendTimeMillis());
    }
    addReport(() -> appends.get(tag).reportForwardedCommit(result));
  }

  /** The result of a batch that may be a copy of one at or below {@code newestOffset}. */
  void onPossibleDuplicate(int tag, long newestOffset) {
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
  public BatchOrder getBatchOrder(int tag) {
    return appends.get(tag).getOrder();
  }

  /**
   * Continues a librdkafka producer after the batches that an unclean seal has lost, because a
   * sequence error is fatal to it. The offset gap of that seal follows its newest stored batch.
   */
  @Override
  public SequenceStatus reviseSequenceStatus(
      int tag, LeaderRange range, BatchView batch, SequenceStatus status, ProducerTable producers) {
    if (status != SequenceStatus.OUT_OF_ORDER
        || !isFromLibrdkafka
        || getBatchOrder(tag) != BatchOrder.OLDEST
        || !producers.followsGap(batch)) {
      return status;
    }
    long[] offsets = producers.listRetainedOffsets(batch.getProducerId());
    boolean followsOffsetGap =
        offsets.length > 0
            && range.getCommitOffset() - offsets[offsets.length - 1] >= Segments.MAX_RECORD_COUNT;
    return followsOffsetGap ? SequenceStatus.NEXT : status;
  }

  /**
   * A leader hint spares the Java producer its backoff, but makes it rebuild and reload the
   * metadata of all its partitions. That is the lower cost only after a failure, which has raised
   * the backoff.
   */
  @Override
  public void onResendRequired(int tag, LeaderRange range) {
    Route hintedRoute = range.isRecentlyRecovered() ? range.getRoute() : null;
    addReport(() -> appends.get(tag).reportResendRequest(hintedRoute));
  }

  @Override
  public long getWriterKey(long producerId) {
    return producerId >= 0
        ? producerId
        : ((long) connection.getRemoteAddress().host().hashCode() << Integer.SIZE)
            + clientId.hashCode();
  }

  @Override
  public boolean mayAwaitSegment(int tag) {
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
    BatchSequence sequence = append.getSequence();
    if (failure.hasRoute() && sequence != null && mayOvertake) {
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
    if (leaders.isBacklogged()) {
      context.returnFromLoop(owner, connection::pauseReading);
      leaders.awaitCapacity(() -> context.returnFromLoop(owner, connection::resumeReading));
    }
  }

  @Override
  public void onAppendTime(int tag, long timeMillis) {
    PartitionAppend append = appends.get(tag);
    context.returnFromLoop(owner, () -> append.getResponse().setLogAppendTimeMs(timeMillis));
  }
}
