package io.seglog.client.consumer;

import io.seglog.client.common.ClientContext;
import io.seglog.client.common.LinkPool;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.TimeoutPenalties;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The single-threaded consumer, for code that runs on the client's event loop. It passes records to
 * a handler without copying them. {@link Consumer} is its thread-safe facade, and describes the
 * guarantees. No method calls a handler inline, and handlers may call every method.
 */
public final class ConsumerCore implements AutoCloseable {
  private final ConsumerContext context;
  private final RecordHandler defaultHandler;
  private final Map<String, TopicReader> topicsByName = new HashMap<>();
  private boolean closed;

  public ConsumerCore(ClientContext client, ConsumerConfig config, RecordHandler defaultHandler) {
    this.defaultHandler = defaultHandler;
    Environment environment = client.getEnvironment();
    var flowControl = new FlowControl(environment, config);
    context =
        new ConsumerContext(
            client,
            config.isolation(),
            new LinkPool<>(endpoint -> new SubscriptionLink(client, endpoint, flowControl)),
            flowControl,
            new RouteChecker(
                environment.eventLoop(), topic -> topicsByName.remove(topic.getTopicName())),
            new StartWindow(environment),
            new TimeoutPenalties(environment.eventLoop()),
            new BatchView(),
            new RecordCursor(),
            environment
                .metrics()
                .registerCounter(
                    "client_damaged_reads", "Reads with a wrong checksum, offset or structure."),
            environment
                .metrics()
                .registerCounter(
                    "client_replica_failovers", "Catch-up reads that moved to another replica."));
  }

  /** Starts reading {@code range} at {@code position}. For an assigned range, this is a seek. */
  public void assign(TopicRange range, StartPosition position) {
    assign(range, position, defaultHandler);
  }

  /** Like the other overload, with a handler for this assignment only. */
  public void assign(TopicRange range, StartPosition position, RecordHandler handler) {
    if (closed) {
      throw new IllegalStateException("the consumer is closed");
    }
    TopicReader topic = topicsByName.get(range.topic());
    boolean isNewTopic = topic == null;
    if (topic == null) {
      topic = new TopicReader(context.client(), range.topic());
      topicsByName.put(range.topic(), topic);
      context.routeChecker().addTopic(topic);
    }
    topic.startAssignment(range.index(), new Assignment(context, topic, range, position, handler));
    if (isNewTopic) {
      context.startWindow().addTopic(topic);
    }
  }

  /** Stops reading {@code range}, if it is assigned. Its handler gets no further call. */
  public void unassign(TopicRange range) {
    TopicReader topic = topicsByName.get(range.topic());
    if (topic != null) {
      topic.removeAssignment(range.index());
    }
  }

  /** Stops requesting data. What was already requested is still delivered. */
  public void pause() {
    context.flowControl().setPaused(true);
  }

  public void resume() {
    context.flowControl().setPaused(false);
    context.links().getLinks().forEach(SubscriptionLink::grantCredit);
  }

  /** Closes the consumer after an exception, which may have left an assignment without a step. */
  void closeAfterError(Failure failure) {
    List.copyOf(topicsByName.values()).forEach(topic -> topic.failAllAssignments(failure));
    close();
  }

  @Override
  public void close() {
    closed = true;
    context.routeChecker().close();
    topicsByName.values().forEach(TopicReader::removeAllAssignments);
    context.links().getLinks().forEach(SubscriptionLink::disconnect);
  }
}
