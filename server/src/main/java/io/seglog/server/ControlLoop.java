package io.seglog.server;

import io.seglog.groups.GroupHandler;
import io.seglog.groups.GroupService;
import io.seglog.groups.coordinator.CoordinatorLocator;
import io.seglog.groups.coordinator.IsolationDetector;
import io.seglog.groups.query.ShardAccess;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.metadata.admin.MetadataHandler;
import io.seglog.metadata.admin.TopicAdmin;
import io.seglog.metadata.hosting.ShardHost;
import io.seglog.metadata.leader.ShardServer;
import io.seglog.metadata.register.RegisterClient;
import io.seglog.metadata.routing.ShardRouter;
import io.seglog.runtime.Environment;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.security.store.AccessService;
import io.seglog.server.listener.AccessHandler;
import io.seglog.server.listener.ClientGuard;
import io.seglog.server.listener.NativeAudit;
import io.seglog.transactions.TransactionAdmin;
import io.seglog.transactions.TransactionCoordinator;
import java.io.IOException;

/** The services of a broker's control loop: membership, metadata, groups and transactions. */
public record ControlLoop(
    Environment environment,
    RpcNode rpc,
    MembershipService membership,
    ShardHost shardHost,
    ShardServer shardServer,
    ShardRouter router,
    RegisterClient registers,
    AccessService access,
    TopicAdmin topicAdmin,
    GroupService groups,
    TransactionCoordinator transactions,
    TransactionAdmin transactionAdmin) {

  static ControlLoop startServices(BrokerContext broker, Environment environment)
      throws IOException {
    Settings settings = broker.settings();
    RpcNode rpc = broker.createRpcNode(environment);
    var membership =
        new MembershipService(
            broker.identity(),
            broker.info(),
            broker.clusterId(),
            settings.getValue(BrokerSettings.SEEDS),
            broker.host(),
            environment,
            rpc,
            broker.disk(),
            settings);
    var shardServer = new ShardServer(rpc, membership, membership.getPlacement(), settings);
    var shardHost =
        ShardHost.start(
            broker.host(),
            rpc,
            broker.disk(),
            settings,
            membership,
            membership.getShardMap(),
            shardServer);
    var router = new ShardRouter(rpc, membership, membership.getShardMap(), settings);
    var registers =
        new RegisterClient(
            environment,
            router,
            membership.getShardMap()::listShards,
            broker.identity().getIncarnation(),
            /* loopIndex= */ 0);
    shardServer.setRegisterClient(registers);
    shardServer.setRouter(router, membership.getShardMap());
    var access = new AccessService(rpc, membership, registers, broker.security());
    AccessHandler.registerMethods(rpc, access);
    rpc.setClientCallObserver(NativeAudit::observeCall);
    var transactions =
        new TransactionCoordinator(
            rpc, registers, router, membership, membership.getShardMap(), settings);
    shardServer.setTransactionResolver(transactions.createLoopResolver(rpc, /* loopIndex= */ 0));
    var topicAdmin = new TopicAdmin(rpc, router, membership, membership.getShardMap());
    MetadataHandler.register(rpc, topicAdmin, ClientGuard::restrictAdmin, membership);
    var groups =
        new GroupService(
            rpc,
            new ShardAccess(environment, router, topicAdmin, broker.requestMemory()),
            new CoordinatorLocator(
                membership,
                membership::isReady,
                new IsolationDetector(environment, membership, membership.getShardMap())),
            settings);
    GroupHandler.registerMethods(rpc, groups);
    return new ControlLoop(
        environment,
        rpc,
        membership,
        shardHost,
        shardServer,
        router,
        registers,
        access,
        topicAdmin,
        groups,
        transactions,
        new TransactionAdmin(rpc, membership, transactions));
  }
}
