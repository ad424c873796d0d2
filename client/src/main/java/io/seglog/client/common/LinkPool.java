package io.seglog.client.common;

import io.seglog.runtime.rpc.Endpoint;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/** One link per endpoint. A link stays in the pool while its connection opens and closes. */
public final class LinkPool<L extends BrokerLink> {
  private final Map<Endpoint, L> linksByEndpoint = new LinkedHashMap<>();
  private final Function<Endpoint, L> linkFactory;

  public LinkPool(Function<Endpoint, L> linkFactory) {
    this.linkFactory = linkFactory;
  }

  public L getLink(Endpoint endpoint) {
    return linksByEndpoint.computeIfAbsent(endpoint, linkFactory);
  }

  public Collection<L> getLinks() {
    return linksByEndpoint.values();
  }
}
