package io.seglog.security.store;

import io.seglog.membership.gossip.MembershipService;
import io.seglog.metadata.register.RegisterClient;
import io.seglog.metadata.register.ShardFlag;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AccessChange;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.AccessRule;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.security.BrokerSecurity;
import io.seglog.security.ClientLimiters;
import io.seglog.security.policy.AccessChanges;
import io.seglog.security.policy.Grant;
import io.seglog.security.policy.StoredPolicy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Describes and changes users, rules and client quotas for both protocols. Without security, only
 * quotas of client ids exist.
 */
public final class AccessService {
  private final MembershipService membership;
  private final @Nullable BrokerSecurity security;
  private final StoredPolicy policy;
  private final ClientLimiters clientLimiters;
  private final PolicyPeers peers;
  private final PolicyLoader loader;
  private final PolicyWriter writer;
  private final PolicyRewriter rewriter;
  private final PolicyPoller poller;
  private final ShardFlag usedFlag;

  public AccessService(
      RpcNode rpc,
      MembershipService membership,
      RegisterClient client,
      @Nullable BrokerSecurity security) {
    this.membership = membership;
    this.security = security;
    policy = security == null ? new StoredPolicy() : security.getStoredPolicy();
    clientLimiters = new ClientLimiters(policy, rpc.getEnvironment().clock());
    var registers = new PolicyRegisters(client);
    peers = new PolicyPeers(rpc, membership, policy);
    loader = new PolicyLoader(registers, peers, membership.getShardMap());
    writer = new PolicyWriter(registers, peers, loader);
    rewriter = new PolicyRewriter(registers, peers, loader);
    usedFlag = registers.createUsedFlag();
    poller = new PolicyPoller(peers, loader, rewriter, usedFlag);
    rpc.getEnvironment().memory().addSource(MemoryKind.ACCESS_POLICY, policy::getHeapBytes);
    rpc.getEnvironment()
        .metrics()
        .registerGauge(
            "access_policy_version",
            "The version of this broker's copy of the stored users, rules and quotas.",
            () -> policy.getState().getVersion());
    rpc.registerMethod(
        PolicyPeers.FETCH_ACCESS,
        call ->
            call.sendResponse(
                peers
                    .createPage(call.getRequest(), loader.getAgeNanos())
                    .setIsUnused(
                        call.getRequest().getOmitsDocuments()
                            && loader.isClusterKnown()
                            && !peers.isPolicyUsed())
                    .build()));
    membership
        .getSettingTable()
        .addListener(rpc.getEnvironment().eventLoop(), this::applyUsedSetting);
    applyUsedSetting();
  }

  /** Thread-safe. */
  public StoredPolicy getPolicy() {
    return policy;
  }

  /** Thread-safe. */
  public ClientLimiters getClientLimiters() {
    return clientLimiters;
  }

  /** Returns false while only the administrators of the files may log in. */
  public boolean admitsClients() {
    return security == null || policy.isUsable();
  }

  /** Returns whether this broker may have missed a change for several seconds. */
  public boolean isLagging() {
    return poller.isLagging();
  }

  /**
   * Reports the documents of the files and the stored ones, with every completed change and with
   * their secrets. An empty {@code name} selects all.
   */
  public void readDocuments(String name, Consumer<Result<List<AccessDocument>>> callback) {
    loader.synchronizeCopy(result ->
        callback.accept(
            result.map(_ -> {
              var documents =
                  new ArrayList<>(
                      name.isEmpty() ? policy.listDocuments() : List.of(policy.getDocument(name)));
              if (security != null) {
                documents.addAll(security.listFileDocuments(name));
              }
              documents.removeIf(StoredPolicy::isTombstone);
              return documents;
            })));
  }

  /** Applies {@code changes} in order, and reports for each whether it altered its document. */
  public void applyChanges(List<AccessChange> changes, Consumer<List<Result<Boolean>>> callback) {
    if ((peers.isPolicyUsed() && policy.getState().getVersion() > 0)
        || changes.stream().allMatch(change -> validateChange(change).isFailure())) {
      FanOut.collectValues(changes, this::applyChange, callback);
      return;
    }
    recordFirstUse(published -> {
      if (published.isSuccess()) {
        FanOut.collectValues(changes, this::applyChange, callback);
      } else {
        callback.accept(
            Collections.nCopies(changes.size(), Result.ofFailure(published.getFailure())));
      }
    });
  }

  /** Returns the failure with which {@link #applyChanges} would refuse {@code change} at once. */
  public Result<Empty> validateChange(AccessChange change) {
    try {
      AccessChanges.validateChange(change);
      if (security != null) {
        requireNoFileConflict(change, security);
      } else if (!change.getName().startsWith(AccessChanges.CLIENT_PREFIX)) {
        return Result.ofFailure(
            ErrorCode.UNSUPPORTED,
            "users, rules and quotas of principals have no effect without security.dir");
      }
      return Result.DONE;
    } catch (IllegalArgumentException e) {
      return Result.ofFailure(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  /** Accepts the loss of the registers' data. It changes nothing if they are intact. */
  public void restorePolicy(Consumer<Result<Empty>> callback) {
    loader.synchronizeCopy(result -> {
      if (result.hasErrorCode(PolicyLoader.POLICY_LOST.getCode())) {
        rewriter.repairRegisters(/* acceptsDataLoss= */ true, callback);
      } else {
        callback.accept(result.flatMap(_ -> Result.DONE));
      }
    });
  }

  /** Makes it evident, to a broker that cannot read the head, that the policy may not be empty. */
  private void recordFirstUse(Consumer<Result<Empty>> callback) {
    Runnable publishSetting =
        () -> membership.publishSettings(List.of(PolicyPeers.USED_SETTING), callback);
    if (peers.isPolicyUsed()) {
      publishSetting.run();
      return;
    }
    usedFlag.setFlag(result -> {
      if (result.isSuccess()) {
        publishSetting.run();
      } else {
        callback.accept(
            Result.ofFailure(
                result.getFailure().getCode(),
                "the first stored user, rule or quota needs every shard: "
                    + result.getFailure().getMessage()));
      }
    });
  }

  private void applyChange(AccessChange change, Consumer<Result<Boolean>> callback) {
    Result.<Empty, Boolean>forwardFailure(callback, _ -> writer.submitChange(change, callback))
        .accept(validateChange(change));
  }

  /** An unsecured cluster polls only once it has been given a quota. */
  private void applyUsedSetting() {
    if (peers.isPolicyUsed()) {
      policy.withdrawAssumption();
    }
    if (security != null || peers.isPolicyUsed()) {
      poller.startPolling();
    }
  }

  private static void requireNoFileConflict(AccessChange change, BrokerSecurity security) {
    String name = change.getName();
    if (change.getAddedRulesList().stream().anyMatch(AccessRule::getIsDeny)
        && security.isFileAdministrator(name)) {
      throw new IllegalArgumentException(
          "a stored deny rule has no effect on %s, to whom access.conf allows alter on the cluster"
              .formatted(name));
    }
    AccessDocument stored = security.getStoredPolicy().getDocument(name);
    for (AccessDocument file : security.listFileDocuments(name)) {
      if (file.getCredentialsCount() > 0
          && (change.getAddedCredentialsCount() > 0
              || (change.getRemovedMechanismsCount() > 0 && stored.getCredentialsCount() == 0))) {
        throw new IllegalArgumentException(
            "the credentials of %s are in users.conf; change that file".formatted(name));
      }
      for (AccessRule rule : change.getRemovedRulesList()) {
        if (file.getRulesList().contains(rule) && !stored.getRulesList().contains(rule)) {
          throw new IllegalArgumentException(
              "the rule %s is in access.conf; change that file"
                  .formatted(Failures.quoteText(Grant.fromRule(rule).formatLine(name))));
        }
      }
      var limitRemoval =
          AccessChange.newBuilder().addAllRemovedLimits(change.getRemovedLimitsList()).build();
      if (AccessChanges.applyChange(file, limitRemoval).getLimitsCount() < file.getLimitsCount()
          && AccessChanges.applyChange(stored, limitRemoval).equals(stored)) {
        throw new IllegalArgumentException(
            "the quota of %s is in access.conf; change that file".formatted(name));
      }
    }
  }
}
