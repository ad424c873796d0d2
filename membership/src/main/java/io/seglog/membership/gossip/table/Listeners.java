package io.seglog.membership.gossip.table;

import io.seglog.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Delivers each event to listeners on their own loops. Thread-safe. */
public final class Listeners<T> {
  private final List<Consumer<T>> dispatchers = new CopyOnWriteArrayList<>();

  public void addListener(EventLoop eventLoop, Consumer<T> listener) {
    dispatchers.add(event -> eventLoop.execute(() -> listener.accept(event)));
  }

  void publishEvent(T event) {
    dispatchers.forEach(dispatcher -> dispatcher.accept(event));
  }
}
