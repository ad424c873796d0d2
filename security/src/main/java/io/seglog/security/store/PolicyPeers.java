package io.seglog.security.store;

import io.seglog.membership.Member;
import io.seglog.membership.MemberViews;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.Searches;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.AccessPage;
import io.seglog.protocol.message.AccessVersion;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.FetchAccessRequest;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.security.policy.StoredPolicy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies the policy between brokers. */
record PolicyPeers(RpcNode rpc, MembershipService membership, StoredPolicy policy) {
  static final RpcMethod<FetchAccessRequest, AccessPage> FETCH_ACCESS =
      new RpcMethod<>(MessageType.FETCH_ACCESS, FetchAccessRequest.parser(), AccessPage.parser());

  /** Published after the flag in the shards and before the first commit, and never removed. */
  static final ClusterSetting USED_SETTING =
      ClusterSetting.newBuilder()
          .setKind(ClusterSetting.Kind.FEATURE)
          .setName("stored-access")
          .setValue("true")
          .setVersion(1)
          .build();

  /** Gives 4,369 brokers three levels below the root. */
  private static final int CHILD_COUNT = 16;

  private static final int SURVEY_SIZE = 31;
  private static final int PAGE_BYTES = 128 << 10;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  enum SurveyResult {
    ADOPTED,
    /** No broker that answers knows of a change, but all of them may have old disks. */
    UNUSED,
    FAILED
  }

  private record Answer(Member member, AccessPage page) {
    long getVersion() {
      return page.getState().getVersion();
    }
  }

  /** Returns this broker's parent in the tree of the live brokers, or null for the root. */
  @Nullable Member findParent() {
    int localId = membership.getLocalMember().getBrokerId();
    List<Member> members = membership.getView(MemberViews.LIVE);
    int predecessorCount =
        Searches.findFirstIndex(
            members.size(), index -> members.get(index).getBrokerId() >= localId);
    return predecessorCount == 0 ? null : members.get((predecessorCount - 1) / CHILD_COUNT);
  }

  boolean isPolicyUsed() {
    return membership.getSettingTable().listSettings().contains(USED_SETTING);
  }

  AccessPage.Builder createPage(FetchAccessRequest request, long ageNanos) {
    if (!policy.hasCopy()) {
      return AccessPage.newBuilder();
    }
    AccessVersion state = policy.getState();
    var page = AccessPage.newBuilder().setState(state).setAgeNanos(ageNanos);
    if (!request.getOmitsDocuments()) {
      List<AccessDocument> documents =
          policy.listDocumentsAfter(
              request.getEpoch() == state.getEpoch() ? request.getAfterVersion() : 0, PAGE_BYTES);
      page.addAllDocuments(documents)
          .setHasMore(
              !documents.isEmpty()
                  && !policy.listDocumentsAfter(documents.getLast().getVersion(), 0).isEmpty());
    }
    return page;
  }

  /**
   * Adopts the copy of {@code source} if that has at least {@code minVersion}, and reports for how
   * long before this call it may have been outdated.
   */
  void fetchCopy(Member source, long minVersion, Consumer<Result<Long>> callback) {
    AccessVersion state = policy.getState();
    fetchPages(
        source, state.getEpoch(), state.getVersion(), minVersion, new LinkedHashMap<>(), callback);
  }

  /**
   * Adopts the newest copy in a sample of the brokers. With {@code needsMajority}, most of the
   * sample must have a copy, since a lone one may be of any age.
   */
  void adoptNewestCopy(boolean needsMajority, Consumer<SurveyResult> callback) {
    var members = new ArrayList<>(membership.listMembers());
    Collections.shuffle(members, rpc.getEnvironment().random());
    List<Member> sample = members.subList(0, Math.min(SURVEY_SIZE, members.size()));
    var request = FetchAccessRequest.newBuilder().setOmitsDocuments(true).build();
    FanOut.<Member, Result<Answer>>collectValues(
        sample,
        (member, done) ->
            requestPage(
                member,
                request,
                result -> done.accept(result.map(page -> new Answer(member, page)))),
        results -> {
          List<Answer> answers =
              results.stream().filter(Result::isSuccess).map(Result::getValue).toList();
          boolean isUnused =
              !isPolicyUsed() && answers.stream().allMatch(answer -> answer.page.getIsUnused());
          List<Answer> copies =
              answers.stream().filter(answer -> isUnused || answer.page.hasState()).toList();
          if (copies.size() <= (needsMajority ? sample.size() / 2 : 0)) {
            callback.accept(SurveyResult.FAILED);
            return;
          }
          Answer newest = Collections.max(copies, Comparator.comparingLong(Answer::getVersion));
          Consumer<Boolean> reportAdoption =
              adopted -> callback.accept(adopted ? SurveyResult.ADOPTED : SurveyResult.FAILED);
          if (isUnused) {
            callback.accept(SurveyResult.UNUSED);
          } else if (newest.getVersion() == 0) {
            reportAdoption.accept(
                policy.applyDocuments(AccessVersion.getDefaultInstance(), List.of()));
          } else {
            fetchCopy(
                newest.member,
                newest.getVersion(),
                result -> reportAdoption.accept(result.isSuccess()));
          }
        });
  }

  /**
   * A document that changes meanwhile moves to a later page, so the last page completes a state.
   */
  private void fetchPages(
      Member source,
      long epoch,
      long afterVersion,
      long minVersion,
      Map<String, AccessDocument> documentsByName,
      Consumer<Result<Long>> callback) {
    requestPage(
        source,
        FetchAccessRequest.newBuilder().setEpoch(epoch).setAfterVersion(afterVersion).build(),
        Result.forwardFailure(
            callback,
            page -> {
              AccessVersion state = page.getState();
              if (state.getEpoch() != epoch) {
                documentsByName.clear();
              }
              page.getDocumentsList()
                  .forEach(document -> documentsByName.put(document.getName(), document));
              if (page.getHasMore()) {
                long lastVersion = page.getDocumentsList().getLast().getVersion();
                fetchPages(
                    source, state.getEpoch(), lastVersion, minVersion, documentsByName, callback);
              } else if (page.hasState()
                  && state.getVersion() >= minVersion
                  && policy.applyDocuments(state, documentsByName.values())) {
                callback.accept(Result.ofValue(page.getAgeNanos()));
              } else {
                callback.accept(reportMissingCopy(source));
              }
            }));
  }

  private void requestPage(
      Member source, FetchAccessRequest request, Consumer<Result<AccessPage>> callback) {
    rpc.call(Endpoint.ofControlLoop(source.info()), FETCH_ACCESS, request, TIMEOUT_NANOS, callback);
  }

  private static <T> Result<T> reportMissingCopy(Member source) {
    return Result.ofFailure(
        ErrorCode.SHARD_UNAVAILABLE,
        "broker " + source.getBrokerId() + " has no current copy of the access policy");
  }
}
