package io.seglog.server.degradation;

import io.seglog.membership.Member;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.MeasureBrokersRequest;
import io.seglog.protocol.message.MeasureBrokersResponse;
import io.seglog.protocol.message.ProbeSummary;
import io.seglog.protocol.message.ProbeWritePathResponse;
import io.seglog.runtime.Clock;
import io.seglog.runtime.LoopLoad;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import io.seglog.storage.SegmentStore;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Answers probes of the local write path, and measures other brokers as their observer. */
final class ProbeService {
  static final long SERIES_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Broker broker;
  private final RpcNode rpc;
  private final Clock clock;
  private final LongSupplier syncNanos;
  private final LongAdder probeCount;
  private int loopIndex;

  private ProbeService(Broker broker, LongSupplier syncNanos) {
    this.broker = broker;
    this.syncNanos = syncNanos;
    rpc = broker.controlLoop().rpc();
    clock = rpc.getEnvironment().clock();
    probeCount =
        rpc.getEnvironment()
            .metrics()
            .registerCounter("degradation_probes", "Probes of this broker's write path.");
  }

  static void registerMethods(Broker broker, LongSupplier syncNanos) {
    var service = new ProbeService(broker, syncNanos);
    service.rpc.registerMethod(
        DegradationMethods.PROBE_WRITE_PATH, call -> service.probeWritePath(call::sendResult));
    service.rpc.registerMethod(
        DegradationMethods.MEASURE_BROKERS,
        call -> service.measureBrokers(call.getRequest(), call::sendResult));
  }

  /** Waits as a frame of a leader would, on each data loop in turn. */
  private void probeWritePath(Consumer<Result<ProbeWritePathResponse>> callback) {
    probeCount.increment();
    loopIndex = (loopIndex + 1) % broker.dataLoops().size();
    DataLoop loop = broker.dataLoops().get(loopIndex);
    long startNanos = clock.getNanoTime();
    Consumer<LoopLoad> completion =
        broker
            .getEventLoop()
            .bindCallback(
                load -> callback.accept(Result.ofValue(createResponse(startNanos, load))));
    loop.getEventLoop()
        .execute(() -> {
          LoopLoad load = loop.getEventLoop().getLoad();
          awaitDurability(loop.context().store(), _ -> completion.accept(load));
        });
  }

  private ProbeWritePathResponse createResponse(long startNanos, LoopLoad dataLoad) {
    LoopLoad controlLoad = broker.getEventLoop().getLoad();
    LoopLoad load = controlLoad.getBusyShare() > dataLoad.getBusyShare() ? controlLoad : dataLoad;
    return ProbeWritePathResponse.newBuilder()
        .setWaitNanos(clock.getNanoTime() - startNanos)
        .setSyncNanos(syncNanos.getAsLong())
        .setLoopCpuShare(load.cpuShare())
        .setLoopBusyShare(load.getBusyShare())
        .build();
  }

  /** A hung store is reported as such, and would retain each waiting probe. */
  private static void awaitDurability(SegmentStore store, Consumer<Result<Empty>> callback) {
    if (store.getHealth().acceptsBatches()) {
      store.awaitDurability(callback);
    } else {
      callback.accept(Result.DONE);
    }
  }

  private void measureBrokers(
      MeasureBrokersRequest request, Consumer<Result<MeasureBrokersResponse>> callback) {
    Member subject = broker.controlLoop().membership().findMember(request.getSubjectId());
    Member reference = broker.controlLoop().membership().findMember(request.getReferenceId());
    if (subject == null || reference == null) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.UNKNOWN_BROKER,
              "subjectId=%d or referenceId=%d is not a member"
                  .formatted(request.getSubjectId(), request.getReferenceId())));
      return;
    }
    long durationNanos = request.getSingleProbe() ? 0 : SERIES_NANOS;
    List<Consumer<Consumer<ProbeSummary>>> measurements =
        List.of(
            done -> measurePeer(subject, durationNanos, done),
            done -> measurePeer(reference, durationNanos, done),
            done ->
                new ProbeSeries(rpc.getEnvironment(), this::probeWritePath, durationNanos, done)
                    .sendProbe());
    FanOut.<Consumer<Consumer<ProbeSummary>>, ProbeSummary>collectValues(
        measurements,
        Consumer::accept,
        summaries ->
            callback.accept(
                Result.ofValue(
                    MeasureBrokersResponse.newBuilder()
                        .setSubject(summaries.get(0))
                        .setReference(summaries.get(1))
                        .setObserver(summaries.get(2))
                        .build())));
  }

  /** The series uses a new connection, whose setup it does not time. */
  private void measurePeer(Member peer, long durationNanos, Consumer<ProbeSummary> callback) {
    var channel = rpc.openDirectChannel(Endpoint.ofControlLoop(peer.info()));
    Consumer<ProbeSummary> completion =
        summary -> {
          channel.close();
          callback.accept(summary);
        };
    ProbeSeries.Sender sender =
        done ->
            channel.call(
                DegradationMethods.PROBE_WRITE_PATH,
                Empty.getDefaultInstance(),
                ProbeSeries.TIMEOUT_NANOS,
                done);
    var series = new ProbeSeries(rpc.getEnvironment(), sender, durationNanos, completion);
    channel.call(
        ClientMethods.PING,
        Empty.getDefaultInstance(),
        ProbeSeries.TIMEOUT_NANOS,
        result -> {
          if (result.isSuccess()) {
            series.sendProbe();
          } else {
            completion.accept(
                ProbeSummary.newBuilder()
                    .setDelayNanos(ProbeSeries.TIMEOUT_NANOS)
                    .setUnconnectable(true)
                    .build());
          }
        });
  }
}
