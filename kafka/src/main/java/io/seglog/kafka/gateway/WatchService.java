package io.seglog.kafka.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.OpenWatch;
import io.seglog.protocol.message.RangeNotice;
import io.seglog.protocol.message.RangeNotices;
import io.seglog.protocol.message.RangeWatchRequest;
import io.seglog.protocol.message.ReadWatch;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.RangeReader;
import io.seglog.replication.ReadableRange;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.config.HeapEstimates;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.network.SharedBuffer;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcChannel;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the {@link RemoteRange}s of other brokers, which have authorized their readers. */
final class WatchService {
  private static final int MAX_NOTICES_PER_MESSAGE = 4096;
  private static final int OVERLOAD_RETRY_DELAY_MILLIS = 1000;

  /** A gateway with watches pings every second, so one that is silent for this long is gone. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final Failure WATCH_ENDED =
      Failures.create(ErrorCode.NOT_LEADER, "the watch of the range has ended");

  private final Environment environment;
  private final RangeReader reader;
  private final long maxWatchCount;
  private int watchCount;

  WatchService(Environment environment, RangeReader reader, long maxSizeBytes) {
    this.environment = environment;
    this.reader = reader;
    maxWatchCount = maxSizeBytes / HeapEstimates.FETCHED_PARTITION_BYTES;
    environment.memory().addSource(MemoryKind.GATEWAY_WATCHES, () -> watchCount);
  }

  void handleCall(RpcCall<RangeWatchRequest, RangeNotice> call) {
    Session session = call.getChannel().getState(Session.class, Session::new);
    RangeWatchRequest request = call.getRequest();
    Watch watch = session.watchesById.get(request.getWatchId());
    ReadableRange range = watch == null ? null : watch.range;
    if (request.hasOpen() && watch == null) {
      openWatch(session, call);
    } else if (request.hasClose() && watch != null) {
      watch.close();
      call.sendResponse(RangeNotice.getDefaultInstance());
    } else if (watch == null || range == null) {
      call.sendFailure(WATCH_ENDED);
    } else if (request.hasRead()) {
      readBatches(range, request.getRead(), batches -> watch.sendResponse(call, range, batches));
    } else if (range instanceof LeaderRange leader) {
      leader.confirmCommitOffset(
          result -> watch.sendResponse(call, range, result.map(_ -> Unpooled.EMPTY_BUFFER)));
    } else {
      watch.sendResponse(call, range, Result.ofValue(Unpooled.EMPTY_BUFFER));
    }
  }

  private void openWatch(Session session, RpcCall<RangeWatchRequest, RangeNotice> call) {
    if (watchCount >= maxWatchCount) {
      call.sendFailure(
          Failures.createOverloaded(
              "kafka.memory.bytes allows %d watches per data loop".formatted(maxWatchCount),
              OVERLOAD_RETRY_DELAY_MILLIS));
      return;
    }
    var watch = new Watch(session, call.getRequest().getWatchId());
    session.watchesById.put(watch.id, watch);
    watchCount++;
    OpenWatch request = call.getRequest().getOpen();
    reader.openConfirmedRange(
        RangeId.fromKey(request.getRange()),
        request.getAllowsFollower(),
        request.getOffset(),
        result -> {
          if (result.isFailure() || !session.watchesById.containsKey(watch.id)) {
            watch.close();
            call.sendFailure(result.isFailure() ? result.getFailure() : WATCH_ENDED);
          } else {
            watch.range = result.getValue();
            result.getValue().addListener(watch);
            call.sendResponse(watch.createNotice(result.getValue()));
          }
        });
  }

  private void readBatches(
      ReadableRange range, ReadWatch request, Consumer<Result<ByteBuf>> callback) {
    ByteBuf batches = new SharedBuffer(environment.allocator());
    Isolation isolation = Isolation.fromFlag(request.getReadCommitted());
    reader.readCachedBatches(range, request.getOffset(), isolation, request.getMaxBytes(), batches);
    if (batches.isReadable()) {
      callback.accept(Result.ofValue(batches));
    } else {
      reader.readBatches(range, request.getOffset(), isolation, request.getMaxBytes(), callback);
    }
    batches.release();
  }

  /** The watches of one connection. Each has at most one unsent notice. */
  private static final class Session {
    private final RpcChannel channel;
    private final Map<Long, Watch> watchesById = new LinkedHashMap<>();
    private final SequencedSet<Watch> changedWatches = new LinkedHashSet<>();
    private final CoalescedTask pushTask;
    private long checkedFrameCount;

    Session(RpcChannel channel) {
      this.channel = channel;
      pushTask = new CoalescedTask(channel.getEventLoop(), this::pushNotices);
      Cancellable timer =
          channel.getEventLoop().scheduleRepeating(SILENCE_TIMEOUT_NANOS, this::closeIfSilent);
      channel.addWritableListener(pushTask::requestRun);
      channel.addCloseListener(_ -> {
        timer.cancel();
        List.copyOf(watchesById.values()).forEach(Watch::close);
      });
    }

    void schedulePush(Watch watch) {
      changedWatches.add(watch);
      pushTask.requestRun();
    }

    private void pushNotices() {
      while (!changedWatches.isEmpty() && channel.isWritable()) {
        var notices = RangeNotices.newBuilder();
        while (!changedWatches.isEmpty() && notices.getNoticesCount() < MAX_NOTICES_PER_MESSAGE) {
          notices.addNotices(changedWatches.removeFirst().takePushedNotice());
        }
        channel.sendMessage(MessageType.RANGE_NOTICES, notices.build());
      }
    }

    private void closeIfSilent() {
      if (channel.getReceivedFrameCount() == checkedFrameCount) {
        channel.close();
      }
      checkedFrameCount = channel.getReceivedFrameCount();
    }
  }

  private final class Watch implements ReadableRange.Listener {
    private final Session session;
    private final long id;

    /** Null until the range is loaded, and after it has ended. */
    private @Nullable ReadableRange range;

    private Failure endCause = WATCH_ENDED;
    private int reportedEpoch = -1;

    Watch(Session session, long id) {
      this.session = session;
      this.id = id;
    }

    @Override
    public void onCommit() {
      session.schedulePush(this);
    }

    @Override
    public void onRangeEnd(Failure cause) {
      range = null;
      endCause = cause;
      session.schedulePush(this);
    }

    RangeNotice takePushedNotice() {
      if (range != null) {
        return createNotice(range);
      }
      close();
      return RangeNotice.newBuilder().setWatchId(id).setEndCause(endCause).build();
    }

    void sendResponse(
        RpcCall<RangeWatchRequest, RangeNotice> call,
        ReadableRange source,
        Result<ByteBuf> batches) {
      if (batches.isSuccess()) {
        call.sendResponse(createNotice(source), batches.getValue());
      } else {
        call.sendFailure(batches.getFailure());
      }
    }

    RangeNotice createNotice(ReadableRange source) {
      var notice =
          RangeNotice.newBuilder()
              .setWatchId(id)
              .setCommitOffset(source.getCommitOffset())
              .setUnstableOffsetCount(source.getCommitOffset() - source.getLastStableOffset())
              .setStartOffset(source.getStartOffset());
      if (reportedEpoch != source.getEpoch()) {
        reportedEpoch = source.getEpoch();
        notice.setRoute(source.getRoute()).setTopicFirstEpoch(source.getTopicFirstEpoch());
      }
      return notice.build();
    }

    void close() {
      watchCount -= session.watchesById.remove(id, this) ? 1 : 0;
      session.changedWatches.remove(this);
      if (range != null) {
        range.removeListener(this);
        range = null;
      }
    }
  }
}
