package io.seglog.kafka;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.seglog.kafka.access.AccessApis;
import io.seglog.kafka.admin.AdminOperations;
import io.seglog.kafka.admin.ConfigHandler;
import io.seglog.kafka.admin.ConfigResourceLister;
import io.seglog.kafka.admin.DeletionHandler;
import io.seglog.kafka.admin.LogDirectoryHandler;
import io.seglog.kafka.admin.PlacementHandler;
import io.seglog.kafka.admin.TopicCreator;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.BrokerServices;
import io.seglog.kafka.cluster.KnownRoutes;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.ClientNetwork;
import io.seglog.kafka.connection.FrameMemory;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.kafka.connection.KafkaMetrics;
import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.kafka.connection.PauseBacklog;
import io.seglog.kafka.fetch.FetchHandler;
import io.seglog.kafka.fetch.OffsetHandler;
import io.seglog.kafka.group.GroupApis;
import io.seglog.kafka.metadata.MetadataHandler;
import io.seglog.kafka.metadata.TopicCatalog;
import io.seglog.kafka.produce.FailedSends;
import io.seglog.kafka.produce.LocalAppender;
import io.seglog.kafka.produce.LoopAppenders;
import io.seglog.kafka.produce.ProduceHandler;
import io.seglog.kafka.produce.ProducerDrain;
import io.seglog.kafka.produce.RedirectedBatches;
import io.seglog.kafka.security.KafkaAuthenticator;
import io.seglog.kafka.transaction.PartitionAddition;
import io.seglog.kafka.transaction.TransactionHandler;
import io.seglog.kafka.transaction.TransactionQueryHandler;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.security.BrokerSecurity;
import io.seglog.security.ClientLimiters;
import io.seglog.security.ConnectionQuotas;
import io.seglog.security.TopicNameCache;
import io.seglog.security.policy.Permission;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the handlers of one data loop. */
final class KafkaAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaAdapter.class);

  private final Set<KafkaConnection> connections = new LinkedHashSet<>();
  private final ApiRegistry registry = new ApiRegistry();
  private final long memoryBytes;
  private final MemoryBudget requestMemory;
  private final MemoryBudget smallProduceMemory;
  private final FrameMemory frameMemory;
  private final KafkaMetrics metrics;
  private final TopicCatalog catalog;
  private final KnownRoutes knownRoutes;
  private final LoopAppenders appenders;
  private final ProducerDrain producerDrain;
  private final Environment environment;
  private final ClientLimiters clientLimiters;
  private final PauseBacklog pauseBacklog;
  private final BooleanSupplier isolationCheck;
  private final Consumer<KafkaConnection> connectionInitializer;

  KafkaAdapter(
      BrokerServices broker,
      RangeServices localLoop,
      MetadataHandler.CatalogAccess sharedCatalog,
      RedirectedBatches redirectedBatches,
      FailedSends failedSends,
      MemoryBudget smallProduceMemory,
      LocalAppender localAppender,
      PauseBacklog pauseBacklog,
      IntFunction<LoopAppenders> appendersByLoop) {
    this.pauseBacklog = pauseBacklog;
    isolationCheck = broker::isIsolated;
    var context = new AdapterContext(broker, localLoop, pauseBacklog);
    memoryBytes = context.getSettings().getValue(KafkaSettings.MEMORY_BYTES);
    requestMemory = broker.requestMemory();
    this.smallProduceMemory = smallProduceMemory;
    frameMemory = new FrameMemory(context.getLoopMemoryBytes());
    var directory = new TopicDirectory(context);
    new GroupApis(registry, context, directory).registerApis();
    var operations = new AdminOperations(context, directory, context.createTopicAdmin());
    var metadata =
        new MetadataHandler(context, directory, new TopicCreator(operations), sharedCatalog);
    catalog = metadata.getCatalog();
    knownRoutes = new KnownRoutes(context, directory, metadata::findRouteHint);
    appenders = new LoopAppenders(context, localAppender, knownRoutes);
    var produceHandler =
        new ProduceHandler(
            context, directory, knownRoutes, redirectedBatches, failedSends, appendersByLoop);
    produceHandler.registerApis(registry);
    producerDrain =
        new ProducerDrain(
            context.getEventLoop(), connections, produceHandler, appenders.forwarder());
    new FetchHandler(context, directory, knownRoutes).registerApis(registry);
    new TransactionHandler(context).registerApis(registry);
    PartitionAddition.registerApi(registry, context, directory, knownRoutes);
    new TransactionQueryHandler(context, directory, knownRoutes).registerApis(registry);
    new LogDirectoryHandler(context).registerApis(registry);
    new AccessApis(context).registerApis(registry);
    clientLimiters = broker.access().getClientLimiters();
    registerTopicApis(registry, operations, metadata);
    environment = context.getEnvironment();
    metrics = new KafkaMetrics(environment.metrics());
    connectionInitializer = configureSecurity(operations, metadata);
  }

  LoopAppenders getAppenders() {
    return appenders;
  }

  TopicCatalog getCatalog() {
    return catalog;
  }

  ProducerDrain getProducerDrain() {
    return producerDrain;
  }

  /** Starts serving {@code connection}, and releases {@code firstFrame} if it has been read. */
  ConnectionHandler adoptConnection(
      Connection connection,
      ClientNetwork clientNetwork,
      long acceptNanos,
      @Nullable ByteBuf firstFrame,
      Runnable closeListener) {
    pauseBacklog.recordRun();
    var handler =
        new KafkaConnection(
            environment,
            connection,
            registry,
            memoryBytes,
            requestMemory,
            smallProduceMemory,
            frameMemory,
            metrics);
    handler.setNetwork(clientNetwork);
    handler.setAcceptNanos(acceptNanos);
    handler.setQuotas(new ConnectionQuotas(clientLimiters));
    connections.add(handler);
    handler.setFinishListener(() -> connections.remove(handler));
    handler.addCloseListener(closeListener);
    handler.setIsolationCheck(isolationCheck);
    connectionInitializer.accept(handler);
    if (firstFrame == null) {
      return handler;
    }
    try {
      handler.onFrame(firstFrame);
    } catch (RuntimeException e) {
      LOG.warn("closing the connection to {}: {}", connection.getRemoteAddress(), e.getMessage());
      connection.close();
    } finally {
      firstFrame.release();
    }
    return handler;
  }

  private Consumer<KafkaConnection> configureSecurity(
      AdminOperations operations, MetadataHandler metadata) {
    AdapterContext context = operations.context();
    BrokerSecurity security = context.broker().security();
    if (security == null) {
      return _ -> {};
    }
    KafkaAuthenticator.registerApis(registry);
    var names =
        new TopicNameCache(context.getMetadata(), security.getTopicNames(), context.getEventLoop());
    return connection ->
        connection.setGuard(
            new KafkaAuthenticator(
                security,
                connection,
                context.getEnvironment(),
                names,
                () -> restrictTopicApis(connection, operations, metadata)));
  }

  /**
   * Gives an authenticated connection its own handlers, which reach only its principal's topics.
   */
  private void restrictTopicApis(
      KafkaConnection connection, AdminOperations shared, MetadataHandler metadata) {
    var operations =
        new AdminOperations(
            shared.context(),
            shared.directory().restrictAccess(connection, Permission.DESCRIBE),
            requireNonNull(connection.getAuthorizer()).restrictAdmin(shared.admin()));
    var restrictedRegistry = new ApiRegistry(registry);
    registerTopicApis(restrictedRegistry, operations, new MetadataHandler(metadata, operations));
    connection.setRegistry(restrictedRegistry);
  }

  private void registerTopicApis(
      ApiRegistry registry, AdminOperations operations, MetadataHandler metadata) {
    metadata.registerApis(registry);
    new OffsetHandler(operations.context(), operations.directory(), knownRoutes)
        .registerApis(registry);
    new TopicCreator(operations).registerApis(registry);
    new DeletionHandler(operations).registerApis(registry);
    new ConfigHandler(operations).registerApis(registry);
    new ConfigResourceLister(operations).registerApis(registry);
    new PlacementHandler(operations).registerApis(registry);
  }
}
