package io.seglog.server.recovery;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.seglog.membership.Membership;
import io.seglog.metadata.hosting.placement.ShardPlacement;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.InstallGenerationRequest;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.SurveyShardRequest;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.raft.LogPositions;
import io.seglog.raft.RaftSnapshot;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.server.recovery.ShardSurvey.Respondent;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Fences the old generation of a shard, and gives new voters the first snapshot of the next.
 *
 * @param survey the replies on which the recovered state is based
 * @param shard the shard's id and interval, and the new generation's number and first epoch
 */
record GenerationFounder(
    RpcNode rpc, Membership membership, ShardSurvey survey, ShardInfo shard, long foundingTerm) {
  static final RpcMethod<InstallGenerationRequest, Empty> INSTALL_GENERATION =
      new RpcMethod<>(
          MessageType.INSTALL_GENERATION, InstallGenerationRequest.parser(), Empty.parser());

  private static final long CHUNK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Changes nothing durable unless every log is still as {@code survey} found it. */
  void foundGeneration(List<ByteString> chunks, Consumer<Result<Empty>> callback) {
    ShardSurvey.surveyMembers(
        rpc,
        membership,
        SurveyShardRequest.newBuilder()
            .setShardId(shard.getShardId())
            .setFenceTerm(foundingTerm)
            .build(),
        result ->
            Result.<ShardSurvey, Empty>forwardFailure(
                    callback, fenced -> installSnapshot(fenced, chunks, callback))
                .accept(result.flatMap(this::checkUnchanged)));
  }

  private Result<ShardSurvey> checkUnchanged(ShardSurvey fenced) {
    Function<ShardSurvey, List<List<?>>> describeState =
        value ->
            value.respondents().stream()
                .map(Respondent::summary)
                .<List<?>>map(summary ->
                    List.of(
                        summary.getBroker(),
                        summary.getLastPosition(),
                        summary.getShard().getIntervalEpoch()))
                .toList();
    if (!describeState.apply(fenced).equals(describeState.apply(survey))) {
      return Result.ofFailure(
          ErrorCode.SHARD_UNAVAILABLE,
          "a broker has started or stopped, or its log of the shard has changed");
    }
    return fenced
        .checkNoLeaderIsExpected()
        .flatMap(_ ->
            fenced.findRespondent(summary -> summary.getFenceTerm() != foundingTerm).isPresent()
                ? Result.ofFailure(
                    ErrorCode.SHARD_UNAVAILABLE, "another recovery of the shard takes precedence")
                : Result.ofValue(fenced));
  }

  /**
   * The local install comes first, and is the point of no return. The old voters can then form no
   * quorum that needs this broker's reply, and a later recovery starts from this snapshot.
   */
  private void installSnapshot(
      ShardSurvey fenced, List<ByteString> chunks, Consumer<Result<Empty>> callback) {
    List<Respondent> voters = selectVoters(fenced);
    // A crash between the snapshot and its journal record must not leave the old log ahead.
    long index = 1 + Math.max(1, fenced.findMax(summary -> summary.getLastPosition().getIndex()));
    var configuration = Configuration.newBuilder().setGroupContext(shard.toByteString());
    voters.forEach(
        voter -> configuration.addVoters(ShardPlacement.toMemberId(voter.summary().getBroker())));
    var snapshot =
        new RaftSnapshot(
            LogPositions.create(foundingTerm, index), configuration.build(), List.of(), chunks);
    sendChunk(
        voters.getFirst(),
        snapshot,
        0,
        Result.forwardFailure(
            callback,
            _ ->
                // A majority suffices, and the leader sends its snapshot to the others.
                FanOut.<Respondent, Result<Empty>>collectValues(
                    voters.subList(1, voters.size()),
                    (voter, done) -> sendChunk(voter, snapshot, 0, done),
                    _ -> callback.accept(Result.DONE))));
  }

  /** Starts with the local broker. Takes a draining or full one only for lack of others. */
  private List<Respondent> selectVoters(ShardSurvey fenced) {
    int localId = membership.getLocalMember().getBrokerId();
    List<Respondent> candidates =
        fenced.listVoterCandidates().stream()
            .sorted(
                Comparator.comparing((Respondent candidate) -> candidate.getBrokerId() != localId)
                    .thenComparing(candidate -> !candidate.member().acceptsSegments()))
            .toList();
    long preferredCount =
        candidates.stream()
            .filter(candidate ->
                candidate.getBrokerId() == localId || candidate.member().acceptsSegments())
            .count();
    Map<Integer, Respondent> candidatesById =
        candidates.stream().collect(Collectors.toMap(Respondent::getBrokerId, Function.identity()));
    return ShardPlacement.selectVoters(
            candidates.stream()
                .limit(Math.max(preferredCount, ShardPlacement.MIN_VOTER_COUNT))
                .map(Respondent::member)
                .toList())
        .stream()
        .map(voter -> requireNonNull(candidatesById.get(voter.getBrokerId())))
        .toList();
  }

  private void sendChunk(
      Respondent voter, RaftSnapshot snapshot, int index, Consumer<Result<Empty>> callback) {
    if (index == snapshot.chunks().size()) {
      callback.accept(Result.DONE);
      return;
    }
    var request =
        InstallGenerationRequest.newBuilder()
            .setShardId(shard.getShardId())
            .setReceiver(voter.summary().getBroker());
    request
        .getChunkBuilder()
        .setHeader(snapshot.toHeader())
        .setChunkIndex(index)
        .setData(snapshot.chunks().get(index));
    rpc.call(
        Endpoint.ofControlLoop(voter.member().info()),
        INSTALL_GENERATION,
        request.build(),
        CHUNK_TIMEOUT_NANOS,
        Result.forwardFailure(callback, _ -> sendChunk(voter, snapshot, index + 1, callback)));
  }
}
