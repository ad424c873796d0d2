package io.seglog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.AcceptorGeneration;
import io.seglog.protocol.message.Ballot;
import io.seglog.protocol.message.FinishRebuild;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.RegisterLimits;
import io.seglog.protocol.message.RegisterOperation;
import io.seglog.protocol.message.RegisterReply;
import io.seglog.protocol.message.RegisterReply.Status;
import io.seglog.protocol.message.RegisterValue;
import io.seglog.protocol.message.RegisterVersion;
import io.seglog.protocol.message.ShardGeneration;
import io.seglog.protocol.message.shard.Command;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegisterTableTest {
  private static final RegisterLimits LIMITS =
      RegisterLimits.newBuilder().setNewKeyBytes(1000).setExistingKeyBytes(2000).build();

  private final TestShard shard = new TestShard();

  /**
   * Each step is a kind with a ballot, a sequence and a size in bytes. {@code expectedBytes} is the
   * size of the stored data, or -1 for none. The state passes through a snapshot after each step.
   */
  @ParameterizedTest
  @CsvSource({
    "prepare 2; prepare 2, GRANTED, -1",
    "prepare 2; prepare 1, PREEMPTED, -1",
    "prepare 2; accept 1 1 5, PREEMPTED, -1",
    "accept 2 1 5; prepare 1, PREEMPTED, 5",
    "accept 2 2 6; accept 2 1 5, GRANTED, 6",
    "accept 2 1 0; prepare 3, GRANTED, 0",
    "delete 2 1; prepare 4; purge 2 1; accept 4 1 5, PREEMPTED, -1",
    "delete 2 1; purge 2 1; accept 3 1 5, GRANTED, 5",
    "delete 2 1; accept 3 1 5; purge 2 1, GRANTED, 5",
    "accept 2 1 900, FULL, -1",
    "accept 2 1 5; grow 2 2 900, GRANTED, 900",
    "accept 2 1 5; grow 2 2 1900, FULL, 5",
    "grow 2 1 900; accept 2 2 800, GRANTED, 800",
    "accept 2 1 5; recover 1; prepare 3, REBUILDING, -1",
    "accept 2 1 5; recover 1; finish 7; prepare 7, PREEMPTED, -1",
    "recover 1; restore 4 1 6; finish 0; prepare 3, PREEMPTED, 6",
    "recover 1; finish 0; restore 4 1 6, GRANTED, -1",
    "recover 1; record 7; restore 4 1 6; finish 0; accept 4 2 5, PREEMPTED, 6",
    "recover 1; record 7, REBUILDING, -1",
    "recover 1; record 7; finish 0; prepare 7, PREEMPTED, -1",
    "recover 1; finish 0; recover 2; prepare 3, REBUILDING, -1"
  })
  void appliesRulesAcrossSnapshots(String steps, Status expectedStatus, int expectedBytes) {
    RegisterReply reply = RegisterReply.getDefaultInstance();
    for (String step : steps.split("; ", -1)) {
      reply = applyStep(List.of((step + " 0 0").split(" ", -1)));
      long sizeBytes = shard.state.getRegisters().getSizeBytes();
      shard.restoreFromSnapshot();
      assertThat(shard.state.getRegisters().getSizeBytes()).isEqualTo(sizeBytes);
    }
    assertThat(reply.getStatus()).isEqualTo(expectedStatus);
    RegisterValue value =
        shard
            .executeOperation(createOperation(RegisterOperation.newBuilder().setRead(true)))
            .getValue()
            .getRegister()
            .getAccepted();
    assertThat(value.hasData() ? value.getData().size() : -1).isEqualTo(expectedBytes);
  }

  private RegisterReply applyStep(List<String> words) {
    int number = Integer.parseInt(words.get(1));
    Ballot ballot = Ballot.newBuilder().setCounter(number).build();
    RegisterVersion version =
        RegisterVersion.newBuilder()
            .setBallot(ballot)
            .setSequence(Long.parseLong(words.get(2)))
            .build();
    RegisterValue.Builder value =
        RegisterValue.newBuilder()
            .setVersion(version)
            .setData(ByteString.copyFrom(new byte[Integer.parseInt(words.get(3))]));
    var operation = RegisterOperation.newBuilder();
    switch (words.getFirst()) {
      case "prepare" -> operation.setPrepare(ballot);
      case "accept" -> operation.setAccept(value);
      case "grow" -> operation.setAccept(value).setUsesReserve(true);
      case "delete" -> operation.setAccept(value.clearData());
      case "purge" -> operation.setPurge(version);
      case "restore" -> operation.setRestore(value);
      case "record" ->
          operation.setRecordGeneration(AcceptorGeneration.newBuilder().setFloor(ballot));
      case "finish" -> operation.setFinishRebuild(FinishRebuild.newBuilder().setFloor(ballot));
      default -> {
        shard.state.startGeneration(ShardGeneration.newBuilder().setNumber(number).build(), 1);
        return RegisterReply.getDefaultInstance();
      }
    }
    return shard
        .applyCommand(
            Command.newBuilder().setOperation(createOperation(operation)).setRegisterLimits(LIMITS))
        .getValue()
        .getRegister();
  }

  private static Operation createOperation(RegisterOperation.Builder operation) {
    return Operation.newBuilder()
        .setRegister(operation.setKey(RegisterKey.newBuilder().setName("key")))
        .build();
  }
}
