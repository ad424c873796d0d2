package io.seglog.client.admin;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Lets the calls for the ranges of one topic share lookups, each of which returns every route. A
 * call never uses a lookup that began before it: while one runs, calls wait for the next.
 */
final class SharedLookups {
  /** Bounds the delay that a slow lookup adds to the calls that wait for the next one. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop eventLoop;
  private final BiConsumer<String, Consumer<Result<TopicInfo>>> sender;

  /** Has an entry for each name whose latest lookup is running and younger than the wait limit. */
  private final Map<String, RunningLookup> lookupsByName = new LinkedHashMap<>();

  SharedLookups(EventLoop eventLoop, BiConsumer<String, Consumer<Result<TopicInfo>>> sender) {
    this.eventLoop = eventLoop;
    this.sender = sender;
  }

  void lookUpTopic(String name, Consumer<Result<TopicInfo>> callback) {
    RunningLookup running = lookupsByName.get(name);
    if (running == null) {
      sendLookup(name, List.of(callback));
    } else {
      running.nextCallbacks.add(callback);
    }
  }

  /** Sends the lookups for all waiting calls now. */
  void flushLookups() {
    List.copyOf(lookupsByName.values()).forEach(RunningLookup::sendNextLookup);
  }

  private void sendLookup(String name, List<Consumer<Result<TopicInfo>>> callbacks) {
    var lookup = new RunningLookup(name);
    lookupsByName.put(name, lookup);
    sender.accept(
        name,
        result -> {
          lookup.sendNextLookup();
          callbacks.forEach(callback -> callback.accept(result));
        });
  }

  private final class RunningLookup {
    private final String name;
    private final List<Consumer<Result<TopicInfo>>> nextCallbacks = new ArrayList<>();
    private final Cancellable waitTimer;

    RunningLookup(String name) {
      this.name = name;
      waitTimer = eventLoop.schedule(MAX_WAIT_NANOS, this::sendNextLookup);
    }

    /** Only the first call has an effect. */
    void sendNextLookup() {
      waitTimer.cancel();
      if (lookupsByName.remove(name, this) && !nextCallbacks.isEmpty()) {
        sendLookup(name, nextCallbacks);
      }
    }
  }
}
