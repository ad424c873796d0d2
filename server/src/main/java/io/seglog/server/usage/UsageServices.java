package io.seglog.server.usage;

import io.seglog.membership.gossip.MembershipService;
import io.seglog.membership.gossip.transport.GossipCodec;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CollectUsageRequest;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.UsageReport;
import io.seglog.protocol.message.UsageRequest;
import io.seglog.protocol.message.UsageSource;
import io.seglog.protocol.message.UsageTables;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.security.Principal;
import io.seglog.server.Broker;
import io.seglog.server.ControlLoop;
import io.seglog.server.activity.LocalActivity;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Assembles the package, and registers its handlers. */
public final class UsageServices {
  private static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(7);

  private final MembershipService membership;
  private final UsageCollector collector;
  private final LocalUsage localUsage;
  private final QuotaMonitor quotas;
  private final LocalActivity activity;

  private UsageServices(Broker broker) {
    Executor worker = broker.context().host().createWorker("usage");
    membership = broker.controlLoop().membership();
    collector = new UsageCollector(broker.controlLoop(), worker);
    localUsage = new LocalUsage(broker, worker);
    quotas = new QuotaMonitor(broker, collector);
    activity = new LocalActivity(broker);
  }

  public static void startServices(Broker broker) {
    new UsageServices(broker).registerHandlers(broker.controlLoop().rpc());
  }

  /**
   * Runs {@code GET_USAGE} on this broker for {@code principal}, which is null if security is off.
   */
  public static void queryUsage(
      ControlLoop control,
      @Nullable Principal principal,
      UsageRequest request,
      Consumer<Result<UsageReport>> callback) {
    Failure denial = principal == null ? null : principal.checkUsageAccess(request.getNamePrefix());
    if (denial != null) {
      callback.accept(Result.ofFailure(denial));
    } else {
      control
          .rpc()
          .call(
              Endpoint.ofControlLoop(control.membership().getLocalMember().info()),
              OperatorMethods.GET_USAGE,
              request,
              QUERY_TIMEOUT_NANOS,
              callback);
    }
  }

  private void registerHandlers(RpcNode rpc) {
    var reporter = new UsageReporter(rpc.getEnvironment(), membership, collector);
    var settings = new ClusterSettingsService(membership, collector, rpc.getEnvironment().clock());
    rpc.registerMethod(
        OperatorMethods.GET_USAGE,
        call -> reporter.reportUsage(call.getRequest(), call::sendResult));
    rpc.registerMethod(
        OperatorMethods.LIST_CLUSTER_SETTINGS,
        call ->
            call.sendResult(
                collector.isReady()
                    ? Result.ofValue(settings.listSettings())
                    : Result.ofFailure(Operations.SHARD_MAP_INCOMPLETE)));
    rpc.registerMethod(OperatorMethods.CHANGE_CLUSTER_SETTINGS, settings::changeSettings);
    rpc.registerMethod(UsageCollector.COLLECT_USAGE, this::handleCollection);
    membership
        .getSettingTable()
        .addListener(rpc.getEnvironment().eventLoop(), quotas::applySettings);
    quotas.applySettings();
  }

  /** A check that waited in a connection throughout a partition has an outdated result. */
  private void handleCollection(RpcCall<CollectUsageRequest, UsageTables> call) {
    if (quotas.needsSenderConfirmation(call.getRequest().getQuotaCheck())) {
      call.runIfAwaited(() -> answerCollection(call));
    } else {
      answerCollection(call);
    }
  }

  private void answerCollection(RpcCall<CollectUsageRequest, UsageTables> call) {
    CollectUsageRequest request = call.getRequest();
    if (request.getSourcesCount() != 1) {
      collector.askSources(request, call::sendResponse);
      return;
    }
    UsageSource source = request.getSources(0);
    if (source.getBrokerId() != membership.getLocalMember().getBrokerId()) {
      call.sendFailure(
          ErrorCode.UNREACHABLE,
          "another broker now has the address of broker " + source.getBrokerId());
      return;
    }
    switch (request.getKindCase()) {
      case QUERY -> localUsage.answerQuery(request.getQuery(), source, call::sendResponse);
      case QUOTA_CHECK -> {
        if (membership.isReady()) {
          UsageTables estimates = quotas.applyCheck(request.getQuotaCheck());
          localUsage.measureQuotas(
              request.getQuotaCheck(),
              source,
              tables -> call.sendResponse(tables.toBuilder().mergeFrom(estimates).build()));
        } else {
          // The shards may still expect this broker's previous incarnation to report its segments.
          call.sendResult(Result.ofFailure(Operations.SHARD_MAP_INCOMPLETE));
        }
      }
      case CHANGED_SETTINGS -> {
        request.getChangedSettings().getSettingsList().stream()
            .filter(GossipCodec::isValidSetting)
            .forEach(membership.getSettingTable()::storeSetting);
        call.sendResponse(UsageTables.getDefaultInstance());
      }
      case ACTIVITY_QUERY ->
          activity.reportActivity(
              report -> call.sendResponse(UsageTables.newBuilder().setActivity(report).build()));
      case KIND_NOT_SET ->
          call.sendFailure(
              ErrorCode.UNSUPPORTED, "request kind is absent or unknown to this broker");
    }
  }
}
