package io.seglog.server.listener;

import io.seglog.protocol.Failures;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AccessChange;
import io.seglog.protocol.message.AccessDescription;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.ChangeAccessRequest;
import io.seglog.protocol.message.ChangeAccessResponse;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.security.AuditLog;
import io.seglog.security.policy.AccessChanges;
import io.seglog.security.store.AccessService;
import java.util.Comparator;
import java.util.List;

/** Serves the native methods for users, rules and client quotas. */
public final class AccessHandler {
  private static final int PAGE_BYTES = 1 << 20;

  private AccessHandler() {}

  public static void registerMethods(RpcNode rpc, AccessService access) {
    rpc.registerMethod(
        OperatorMethods.DESCRIBE_ACCESS,
        call ->
            access.readDocuments(
                call.getRequest().getName(),
                result ->
                    call.sendResult(
                        result.map(documents ->
                            createPage(documents, call.getRequest().getAfterName())))));
    // A delayed request must not undo its sender's later change.
    rpc.registerMethod(
        OperatorMethods.CHANGE_ACCESS, call -> call.runIfAwaited(() -> applyChanges(call, access)));
    rpc.registerMethod(
        OperatorMethods.RESTORE_ACCESS,
        call -> call.runIfAwaited(() -> access.restorePolicy(call::sendResult)));
  }

  private static void applyChanges(
      RpcCall<ChangeAccessRequest, ChangeAccessResponse> call, AccessService access) {
    List<AccessChange> changes = call.getRequest().getChangesList();
    AuditLog audit = ClientGuard.createAuditLog(call.getChannel());
    access.applyChanges(
        changes,
        results -> {
          var response = ChangeAccessResponse.newBuilder();
          for (int index = 0; index < results.size(); index++) {
            Result<Boolean> result = results.get(index);
            audit.logAccessChange(changes.get(index), result);
            if (result.isSuccess()) {
              response.addResultsBuilder().setChanged(result.getValue());
            } else {
              response.addResultsBuilder().setFailure(result.getFailure());
            }
          }
          // The client repeats the whole request, which is idempotent, at this or another broker.
          call.sendResult(
              results.stream()
                  .filter(result -> result.isFailure() && Failures.isRetryable(result.getFailure()))
                  .findFirst()
                  .map(failed -> Result.<ChangeAccessResponse>ofFailure(failed.getFailure()))
                  .orElseGet(() -> Result.ofValue(response.build())));
        });
  }

  /** The documents of one name are on the same page. */
  private static AccessDescription createPage(List<AccessDocument> documents, String afterName) {
    var page = AccessDescription.newBuilder();
    int sizeBytes = 0;
    String lastName = afterName;
    for (AccessDocument document :
        documents.stream()
            .filter(candidate -> candidate.getName().compareTo(afterName) > 0)
            .sorted(Comparator.comparing(AccessDocument::getName))
            .toList()) {
      if (sizeBytes > PAGE_BYTES && !document.getName().equals(lastName)) {
        return page.setHasMore(true).build();
      }
      page.addDocuments(AccessChanges.removeSecrets(document));
      sizeBytes += document.getSerializedSize();
      lastName = document.getName();
    }
    return page.build();
  }
}
