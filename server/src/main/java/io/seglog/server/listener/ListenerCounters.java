package io.seglog.server.listener;

import io.seglog.protocol.MessageType;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.metrics.RequestMetrics;
import io.seglog.runtime.rpc.RpcNode;
import java.util.concurrent.atomic.LongAdder;

/** The counters that all sessions of a data loop share. */
final class ListenerCounters {
  final LongAdder invalidBatches;
  final LongAdder appendPauses;
  final LongAdder pushedBytes;
  final LongAdder uncachedReads;
  final LongAdder catchUpRedirects;
  final LongAdder subscribeRequests;
  final RequestMetrics requests;
  final AppendTimer appendTimer;

  ListenerCounters(RpcNode rpc) {
    Metrics metrics = rpc.getEnvironment().metrics();
    requests = rpc.getRequestMetrics();
    subscribeRequests = requests.getRequestCounter(MessageType.SUBSCRIPTION_COMMAND.name());
    appendTimer = new AppendTimer(rpc.getEnvironment().clock(), requests);
    invalidBatches =
        metrics.registerCounter("native_invalid_batches", "Native appends that failed validation.");
    appendPauses =
        metrics.registerCounter(
            "native_append_pauses", "Times that backpressure paused a producer's connection.");
    pushedBytes =
        metrics.registerCounter("native_pushed_bytes", "Bytes of batches pushed to consumers.");
    uncachedReads =
        metrics.registerCounter(
            "native_uncached_reads", "Reads for a subscription that missed the tail cache.");
    catchUpRedirects =
        metrics.registerCounter(
            "native_catch_up_redirects",
            "Subscriptions referred to the replicas of sealed segments.");
  }
}
