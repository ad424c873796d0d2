package io.seglog.security.store;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.AccessHead;
import io.seglog.protocol.message.AccessRule;
import io.seglog.protocol.message.AccessVersion;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.Environment;
import io.seglog.security.policy.StoredPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes all documents into a new epoch, which repairs lost registers and drops the tombstones. */
record PolicyRewriter(PolicyRegisters registers, PolicyPeers peers, PolicyLoader loader) {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyRewriter.class);
  private static final int MIN_TOMBSTONE_COUNT = 1000;

  /** Exceeds the number of changes that a broker which missed a repair can have beyond it. */
  private static final long VERSION_GAP = 1 << 20;

  boolean needsRewrite(AccessHead head) {
    StoredPolicy policy = peers.policy();
    return loader.findDamagedIntervals(head).findAny().isPresent()
        || policy.getTombstoneCount()
            > Math.max(MIN_TOMBSTONE_COUNT, policy.getDocumentCount() / 2);
  }

  /** Rewrites the local copy, unless it lacks a change of {@code head}. */
  void rewriteCopy(AccessHead head, Consumer<Result<Empty>> callback) {
    StoredPolicy policy = peers.policy();
    if (policy.applyDocuments(head.getState(), head.getDocumentsList())) {
      writeEpoch(head, policy.listDocuments(), callback);
    } else {
      callback.accept(Result.ofFailure(PolicyLoader.POLICY_LOST));
    }
  }

  /**
   * Replaces lost registers with the brokers' newest copy. Unless {@code acceptsDataLoss}, most
   * brokers must have one.
   */
  void repairRegisters(boolean acceptsDataLoss, Consumer<Result<Empty>> callback) {
    registers.readHead(
        Result.forwardFailure(
            callback,
            head ->
                peers.adoptNewestCopy(
                    /* needsMajority= */ !acceptsDataLoss,
                    survey -> {
                      boolean adopted =
                          survey != PolicyPeers.SurveyResult.FAILED && peers.policy().isLoaded();
                      if (!acceptsDataLoss && adopted) {
                        rewriteCopy(head, callback);
                      } else if (!acceptsDataLoss) {
                        callback.accept(Result.ofFailure(PolicyLoader.POLICY_LOST));
                      } else if (peers.policy().isLoaded()) {
                        writeEpoch(head, peers.policy().listDocuments(), callback);
                      } else {
                        salvageRestrictions(head, callback);
                      }
                    })));
  }

  /** A surviving credential or allow rule may have been revoked, so only the rest is kept. */
  private void salvageRestrictions(AccessHead head, Consumer<Result<Empty>> callback) {
    registers.readDocuments(
        _ -> true,
        Result.forwardFailure(
            callback,
            survivors -> {
              var documents = new ArrayList<AccessDocument>();
              for (AccessDocument document : PolicyLoader.mergeDocuments(head, survivors)) {
                documents.add(
                    document.toBuilder()
                        .setVersion(documents.size() + 1L)
                        .clearCredentials()
                        .clearRules()
                        .addAllRules(
                            document.getRulesList().stream().filter(AccessRule::getIsDeny).toList())
                        .build());
              }
              documents.removeIf(StoredPolicy::isTombstone);
              writeEpoch(head, documents, callback);
            }));
  }

  private void writeEpoch(
      AccessHead head, List<AccessDocument> documents, Consumer<Result<Empty>> callback) {
    Environment environment = peers.rpc().getEnvironment();
    long knownVersion =
        Math.max(head.getState().getVersion(), peers.policy().getState().getVersion());
    // The clock orders the epoch after a history of which no reachable broker has a version.
    long epoch =
        Math.max(knownVersion, environment.clock().getEpochMillis() * 1000)
            + environment.random().nextLong(VERSION_GAP, 2 * VERSION_GAP);
    AccessHead next =
        AccessHead.newBuilder()
            .setState(
                AccessVersion.newBuilder()
                    .setEpoch(epoch)
                    .setVersion(epoch)
                    .setVersionSum(documents.stream().mapToLong(AccessDocument::getVersion).sum()))
            .setWriterId(peers.membership().getLocalMember().getBrokerId())
            .addAllRecentCommitIds(PolicyWriter.appendCommitId(head, environment.random()))
            .addAllShardGenerations(loader.listShardGenerations())
            .build();
    registers.writeDocuments(
        epoch,
        documents,
        written -> {
          if (written.isFailure()) {
            registers.deleteEpochs(other -> other == epoch);
            callback.accept(written);
          } else {
            commitEpoch(head, next, documents, callback);
          }
        });
  }

  private void commitEpoch(
      AccessHead head,
      AccessHead next,
      List<AccessDocument> documents,
      Consumer<Result<Empty>> callback) {
    long epoch = next.getState().getEpoch();
    registers.replaceHead(
        head,
        next,
        Result.forwardFailure(
            callback,
            committed -> {
              if (!committed) {
                deleteUnlessCurrent(epoch);
                callback.accept(
                    Result.ofFailure(
                        ErrorCode.OVERLOADED, "the access policy changed during its rewrite"));
                return;
              }
              peers.policy().applyDocuments(next.getState(), documents);
              LOG.info("rewrote {} access documents into epoch {}", documents.size(), epoch);
              registers.deleteEpochs(other -> other < epoch);
              callback.accept(Result.DONE);
            }));
  }

  /** The head may have dropped the id of a successful commit after many later ones. */
  private void deleteUnlessCurrent(long epoch) {
    registers.readHead(head -> {
      if (head.isSuccess() && head.getValue().getState().getEpoch() != epoch) {
        registers.deleteEpochs(other -> other == epoch);
      }
    });
  }
}
