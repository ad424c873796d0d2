package io.seglog.client.common;

import io.seglog.protocol.Frames;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Hello;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.DecayingCounter;
import io.seglog.runtime.network.Network;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.runtime.rpc.RpcNode;
import java.time.Duration;

/** The connections and known brokers that the cores of one client share. */
public final class ClientContext implements AutoCloseable {
  private static final Duration TIMEOUT_HALF_LIFE = Duration.ofSeconds(5);

  private final Environment environment;
  private final ClientConfig config;
  private final RpcNode rpc;
  private final BrokerDirectory brokers;
  private final LinkPool<BrokerLink> callLinks;
  private final ControlClient controlClient;
  private final DecayingCounter falseTimeouts;
  private final DecayingCounter timeouts;
  private final PathDelayMonitor pathDelay;
  private boolean closed;

  /** Creates a context. Call this, like every other method, on the loop of {@code environment}. */
  public ClientContext(Environment environment, ClientConfig config) {
    this.environment = environment;
    this.config = config;
    ClientSecurity security = config.security();
    Network network = environment.network();
    rpc =
        new RpcNode(
            environment,
            Hello.newBuilder()
                .setDatacenter(config.datacenter())
                .setAcceptsMoves(true)
                .setClientKey(environment.random().nextLong())
                .build(),
            security == null ? network::connect : security.createConnector(network));
    timeouts = new DecayingCounter(environment.clock(), TIMEOUT_HALF_LIFE);
    falseTimeouts = new DecayingCounter(environment.clock(), TIMEOUT_HALF_LIFE);
    brokers = new BrokerDirectory(config.bootstrapAddresses());
    callLinks = new LinkPool<>(endpoint -> new BrokerLink(this, endpoint));
    controlClient =
        new ControlClient(
            environment, brokers, callLinks, config.datacenter(), this::hasRecentTimeout);
    pathDelay = new PathDelayMonitor(environment.clock(), controlClient);
    rpc.registerMessage(
        MessageType.BROKER_INFO,
        (_, payload) -> brokers.addBroker(Frames.readMessage(payload, BrokerInfo.parser())));
    rpc.registerMessage(MessageType.APPEND_REPLY, BrokerLink::dispatchMessage);
    rpc.registerMessage(MessageType.PUSH, BrokerLink::dispatchMessage);
  }

  public Environment getEnvironment() {
    return environment;
  }

  public ClientConfig getConfig() {
    return config;
  }

  /** Returns whether the client names a data center, and the broker is known to be in it. */
  public boolean isInLocalDatacenter(int brokerId) {
    String datacenter = getConfig().datacenter();
    BrokerInfo broker = datacenter.isEmpty() ? null : getBrokers().findBroker(brokerId);
    return broker != null && broker.getDatacenter().equals(datacenter);
  }

  public BrokerDirectory getBrokers() {
    return brokers;
  }

  /** Returns the links for calls. Each producer and consumer has its own for one-way messages. */
  public LinkPool<BrokerLink> getCallLinks() {
    return callLinks;
  }

  public ControlClient getControlClient() {
    return controlClient;
  }

  public boolean isClosed() {
    return closed;
  }

  /** Closes all connections, which fails running requests. Close the cores first. */
  @Override
  public void close() {
    closed = true;
    controlClient.close();
    callLinks.getLinks().forEach(BrokerLink::disconnect);
    rpc.close();
  }

  /** Counts the links that failed for silence while they were available. */
  DecayingCounter getTimeouts() {
    return timeouts;
  }

  boolean hasRecentTimeout() {
    return timeouts.getCount() > 0.5;
  }

  /** Counts the links that failed for silence although their broker was only slow. */
  DecayingCounter getFalseTimeouts() {
    return falseTimeouts;
  }

  PathDelayMonitor getPathDelay() {
    return pathDelay;
  }

  RpcChannel openChannel(Endpoint endpoint) {
    RpcChannel channel = rpc.openChannel(endpoint);
    if (closed) {
      channel.close();
    }
    return channel;
  }
}
