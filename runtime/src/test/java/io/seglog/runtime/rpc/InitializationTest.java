package io.seglog.runtime.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.runtime.metrics.Metrics;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class InitializationTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "empty directory meets a cluster, 1, 77, true, 77",
    "client meets release 0.1, 1, 0, true, 2",
    "cluster meets an empty directory, 77, 1, true, 77",
    "second initialization, 77, 78, false, 77",
    "new cluster meets release 0.1, 77, 0, false, 77",
    "new cluster meets one in an upgrade, 77, 2, false, 77",
    "upgrading broker meets a new cluster, 2, 77, false, 2",
    "upgrading broker learns its id, 2, -5, true, -5",
    "upgraded broker meets one that was down, -5, 2, true, -5",
    "two upgraded clusters, -5, -6, false, -5"
  })
  void admitsOnlyBrokersOfOneInitialization(
      String description, long localId, long peerId, boolean expectedAdmission, long expectedId) {
    var storedId = new AtomicLong(localId);
    var initialization =
        new Initialization(localId, /* planHash= */ 0, storedId::set, new Metrics());

    assertThat(initialization.admitBroker(peerId)).as(description).isEqualTo(expectedAdmission);
    assertThat(initialization.getId()).isEqualTo(expectedId).isEqualTo(storedId.get());
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "equal plans, 2, 8, 2, 8, false, false",
    "other plans, 2, 8, 2, 9, true, true",
    "other plan with an id, 2, 8, -5, 9, true, true",
    "other plan without an id, -5, 8, 2, 9, true, true",
    "member without a plan, 2, 8, 2, 0, true, false",
    "unknown broker without a plan, 2, 8, 2, 0, false, true",
    "unknown broker and no local plan, -5, 0, 2, 8, false, true",
    "empty directory calls, 2, 8, 1, 0, true, true",
    "empty directory is called, 1, 0, 2, 8, true, true",
    "final ids need no evidence, -5, 8, -5, 0, false, false"
  })
  void needsEvidenceWhileEitherIdIsPending(
      String description,
      long localId,
      long localPlanHash,
      long peerId,
      long peerPlanHash,
      boolean isKnown,
      boolean expectedForeign) {
    var initialization = new Initialization(localId, localPlanHash, _ -> {}, new Metrics());
    initialization.setKnownStorages(_ -> isKnown);

    assertThat(
            initialization.isForeignBroker(
                peerId, peerPlanHash, BrokerIdentity.getDefaultInstance()))
        .as(description)
        .isEqualTo(expectedForeign);
  }

  @Test
  @ExpectedToFail(
      value = "its directory does not say which of the two known clusters is its own",
      withExceptions = AssertionError.class)
  void refusesKnownBrokerOfOtherClusterWithoutLocalPlan() {
    var initialization =
        new Initialization(Initialization.UNVERSIONED, /* planHash= */ 0, _ -> {}, new Metrics());
    initialization.setKnownStorages(_ -> true);
    BrokerIdentity peer = BrokerIdentity.getDefaultInstance();

    boolean refusesFirstCluster = initialization.isForeignBroker(-5, 8, peer);
    boolean refusesSecondCluster = initialization.isForeignBroker(-6, 9, peer);

    assertThat(refusesFirstCluster).isNotEqualTo(refusesSecondCluster);
  }

  @Test
  void adoptsNoIdFromClientOrWithoutDurableWrite() {
    var initialization =
        new Initialization(
            Initialization.NONE,
            /* planHash= */ 0,
            _ -> {
              throw new IOException("injected");
            },
            new Metrics());

    assertThat(initialization.admitClient(77)).isTrue();
    assertThat(initialization.admitBroker(77)).isFalse();
    assertThat(initialization.getId()).isEqualTo(Initialization.NONE);
  }
}
