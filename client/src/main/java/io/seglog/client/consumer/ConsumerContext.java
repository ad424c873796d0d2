package io.seglog.client.consumer;

import io.seglog.client.common.ClientContext;
import io.seglog.client.common.LinkPool;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.rpc.TimeoutPenalties;
import java.util.concurrent.atomic.LongAdder;

/** The collaborators that the assignments of one consumer share. */
record ConsumerContext(
    ClientContext client,
    Isolation isolation,
    LinkPool<SubscriptionLink> links,
    FlowControl flowControl,
    RouteChecker routeChecker,
    StartWindow startWindow,
    TimeoutPenalties penalties,
    BatchView batchView,
    RecordCursor cursor,
    LongAdder damagedReadCount,
    LongAdder replicaFailoverCount) {}
