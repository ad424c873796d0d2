package io.seglog.runtime.rpc;

import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.CoalescedTask;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Collects the items that one loop iteration addresses to each endpoint, for a single request. */
public final class RequestBatcher<T> {
  private static final int MAX_ITEM_COUNT = 4096;

  private final BiConsumer<Endpoint, List<T>> sender;
  private final CoalescedTask sendTask;
  private final Map<Endpoint, List<T>> itemsByEndpoint = new LinkedHashMap<>();

  public RequestBatcher(EventLoop eventLoop, BiConsumer<Endpoint, List<T>> sender) {
    this.sender = sender;
    sendTask = new CoalescedTask(eventLoop, this::sendRequests);
  }

  public void addItem(Endpoint endpoint, T item) {
    List<T> items = itemsByEndpoint.computeIfAbsent(endpoint, _ -> new ArrayList<>());
    items.add(item);
    if (items.size() == MAX_ITEM_COUNT) {
      itemsByEndpoint.remove(endpoint);
      sender.accept(endpoint, items);
    }
    sendTask.requestRun();
  }

  private void sendRequests() {
    itemsByEndpoint.forEach(sender);
    itemsByEndpoint.clear();
  }
}
