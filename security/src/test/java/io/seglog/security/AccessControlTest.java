package io.seglog.security;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.ongres.scram.common.ScramMechanism;
import io.netty.buffer.Unpooled;
import io.seglog.metadata.MetadataService;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.AccessVersion;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicPage;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.security.policy.AccessRules;
import io.seglog.security.policy.GossipKeys;
import io.seglog.security.policy.Grant;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.Quota;
import io.seglog.security.policy.ResourceKind;
import io.seglog.security.policy.ScramVerifier;
import io.seglog.security.policy.StoredPolicy;
import io.seglog.security.policy.Users;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccessControlTest {
  private final Clock clock =
      new Clock() {
        @Override
        public long getNanoTime() {
          return 0;
        }

        @Override
        public long getEpochMillis() {
          return 0;
        }
      };
  private final List<Consumer<Result<OperationResult>>> lookups = new ArrayList<>();
  private final SharedTopicNames sharedNames = new SharedTopicNames(new MemoryTree(new Metrics()));
  private final TopicNameCache names =
      new TopicNameCache((_, _, callback) -> lookups.add(callback), sharedNames, Runnable::run);

  @TempDir Path directory;

  @Test
  void allowsOnlyWhatARuleNames() throws IOException {
    Principal alice =
        createPrincipal(
            """
            ALLOW alice read,Write topic pay.*  # comment\r

            allow * read topic news
            allow bob all topic *
            """);
    assertThat(alice.isAllowed(Permission.WRITE, ResourceKind.TOPIC, "pay.eu")).isTrue();
    assertThat(alice.isAllowed(Permission.DESCRIBE, ResourceKind.TOPIC, "news")).isTrue();
    assertThat(alice.isAllowed(Permission.READ, ResourceKind.TOPIC, "newsletter")).isFalse();
    assertThat(alice.isAllowed(Permission.DELETE, ResourceKind.TOPIC, "pay.eu")).isFalse();
    assertThat(alice.isAllowed(Permission.READ, ResourceKind.GROUP, "pay.eu")).isFalse();
    assertThat(alice.checkClusterAccess(Permission.DESCRIBE)).isNotNull();
  }

  @Test
  void allOnTheClusterCreatesNoTopic() throws IOException {
    Principal alice = createPrincipal("allow alice all cluster");
    assertThat(alice.checkClusterAccess(Permission.ALTER_CONFIGS)).isNull();
    assertThat(alice.isAllowed(Permission.CREATE, ResourceKind.TOPIC, "a")).isFalse();
  }

  @Test
  void denyingDescribeStopsReadsAndWritesByTopicId() throws IOException {
    Principal alice =
        createPrincipal("allow alice read,write topic *\ndeny alice describe topic secret");
    var authorizer = new TopicAuthorizer(alice, names);
    for (Permission permission : List.of(Permission.READ, Permission.WRITE)) {
      assertThat(authorizer.isKnownAllowed(permission, new TopicId(1, 1))).isFalse();
      assertThat(alice.isAllowed(permission, ResourceKind.TOPIC, "secret")).isFalse();
      assertThat(alice.isAllowed(permission, ResourceKind.TOPIC, "other")).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "all cluster, all topic a*, false, false",
    "all cluster, 'read,write,create,alter topic *', true, false",
    "all cluster, all topic *, true, true",
    "describe cluster, all topic *, true, false",
    "all group *, all topic *, false, false"
  })
  void extendsAClusterRuleOfTheFileToUsersAndRulesOnlyWithEveryTopic(
      String firstRule, String secondRule, boolean mayList, boolean mayChange) throws IOException {
    Principal alice = createPrincipal("allow alice " + firstRule + "\nallow alice " + secondRule);
    assertThat(alice.checkPolicyAccess(Permission.DESCRIBE) == null).isEqualTo(mayList);
    assertThat(alice.checkPolicyAccess(Permission.ALTER) == null).isEqualTo(mayChange);
  }

  @Test
  void extendsTheRulesOfAFileToConfigs() throws IOException {
    Principal alice =
        createPrincipal(
            """
            allow alice alter,write topic *
            allow alice alter-configs cluster
            deny alice describe-configs topic secret
            """);
    assertThat(alice.isAllowed(Permission.ALTER_CONFIGS, ResourceKind.TOPIC, "a")).isTrue();
    assertThat(alice.isAllowed(Permission.WRITE, ResourceKind.TOPIC, "secret")).isFalse();
    assertThat(alice.checkClusterAccess(Permission.DESCRIBE)).isNull();
  }

  @Test
  void removesHiddenTopicsFromARecoveryReport() throws IOException {
    var response = RecoverShardResponse.newBuilder();
    for (String name : List.of("visible", "hidden")) {
      response.addStalledRangesBuilder().setTopicName(name);
      response.addLostSegmentRangesBuilder().setTopicName(name);
      response
          .getGenerationBuilder()
          .getReportBuilder()
          .addAddedTopicNames(name)
          .addUnlistedRangeNames(name + "/0");
    }

    String text =
        createPrincipal("allow alice describe topic visible")
            .filterTopicNames(response.build())
            .toString();

    assertThat(text).doesNotContain("hidden");
    assertThat(text.lines().filter(line -> line.contains("visible"))).hasSize(4);
  }

  @Test
  void storedQuotaLimitsNoConnectionsOfAnAdministrator() throws IOException {
    AccessRules rules =
        AccessRules.readFrom(writeFile("allow alice alter cluster"))
            .withStoredPolicy(createPolicy("*", "", Quota.CONNECTIONS, 1));

    assertThat(rules.getQuota("alice").connectionCount()).isEqualTo(Quota.UNLIMITED);
    assertThat(rules.getQuota("bob").connectionCount()).isEqualTo(1);
  }

  @Test
  void quotaOfAReloadedFileReplacesThatOfTheClientId() throws IOException {
    StoredPolicy policy = createPolicy("client-id:*", "*", Quota.WRITE_RATE, 1 << 30);
    Principal alice = createPrincipal("");
    var quotas = new ConnectionQuotas(new ClientLimiters(policy, clock));
    quotas.setPrincipal(alice);
    quotas.recordRequest("producer");
    assertThat(quotas.hasClientWriteLimit()).isTrue();

    alice.applyRules(AccessRules.readFrom(writeFile("quota alice write.rate=64KiB")));
    quotas.recordRequest("producer");

    assertThat(quotas.hasClientWriteLimit()).isFalse();
  }

  @Test
  void appliesADenyRuleOfAllUsersToTokens() throws IOException {
    AccessRules rules = AccessRules.readFrom(writeFile("deny * read topic a"));
    assertThat(rules.getGrants("oauth:alice")).singleElement().matches(Grant::isDeny);
  }

  @Test
  void separatesRulesOfTokensFromThoseOfUsers() throws IOException {
    AccessRules rules =
        AccessRules.readFrom(
            writeFile(
                """
                allow alice read topic user
                allow * read topic all-users
                allow oauth:alice read topic token
                allow oauth:* read topic all-tokens
                quota * connections=5 create.rate=6
                quota oauth:* create.rate=7
                """));
    assertThat(rules.getGrants("alice")).map(Grant::name).containsExactly("user", "all-users");
    assertThat(rules.getGrants("oauth:alice"))
        .map(Grant::name)
        .containsExactly("token", "all-tokens");
    assertThat(rules.getQuota("alice").creationRate()).isEqualTo(6);
    assertThat(rules.getQuota("oauth:alice").creationRate()).isEqualTo(7);
    assertThat(rules.getQuota("oauth:alice").connectionCount()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "allow oauth: read topic a",
        "allow oauth:team-* read topic a",
        "forbid alice read topic a",
        "deny alice idempotent-write cluster",
        "allow alice read topic",
        "allow alice read topic a b",
        "allow alice read topic *.eu",
        "allow alice read topic a,b",
        "allow alice write group g",
        "allow alice read group a,b",
        "allow alice read group \"billing\"",
        "allow alice read group \u201cbilling\u201d",
        "allow alice read group billing;",
        "allow alice read group billing\u00a0",
        "allow alice all cluster c",
        "allow alice read, topic a",
        "quota alice bytes=1",
        "quota alice connections=0",
        "quota alice connections=1 connections=2"
      })
  void namesTheLineOfAnInvalidRule(String line) {
    assertThatThrownBy(() -> createPrincipal(line))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("line 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hunter2",
        "alice hunter2",
        "hunter2! alice",
        "oauth:hunter2 certificate",
        "alice SCRAM-SHA-256$4096:hunter2$hunter2:hunter2"
      })
  void quotesNoSecretOfAnInvalidLine(String line) throws IOException {
    Path file = writeFile(line);
    assertThatThrownBy(() -> Users.readFrom(file))
        .hasMessageContaining("line 2")
        .hasMessageNotContaining("hunter2");
    assertThatThrownBy(() -> GossipKeys.readFrom(file))
        .hasMessageContaining("line 2")
        .hasMessageNotContaining("hunter2");
  }

  /** Uses the example exchange of RFC 7677. */
  @Test
  void verifiesTheProofOfTheSpecification() throws IOException {
    ScramVerifier verifier =
        requireNonNull(
            Users.readFrom(
                    writeFile(
                        "user SCRAM-SHA-256$4096:W22ZaJ0SNY7soEsUEjb6gQ==$WG5d8oPm3OtcPnkdi4Uo7BkeZkBFzpcXkuLmtbsT4qY=:wfPLwcE6nTWhTAmQ7tl2KeoiWGPlZqQxSrmfPwDl2dU="))
                .findVerifier("user", ScramMechanism.SCRAM_SHA_256));
    String nonce = "rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
    String message =
        "n=user,r=rOprNGfwEbeRWgbNEkqO,r="
            + nonce
            + ",s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096,c=biws,r="
            + nonce;
    byte[] proof = Base64.getDecoder().decode("dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=");
    assertThat(verifier.verifyProof(proof, message))
        .isEqualTo("6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
    assertThat(verifier.verifyProof(proof, message + "x")).isNull();
    assertThat(Stream.of("pencil", "Pencil", "", "\0").filter(verifier::matchesPassword))
        .containsExactly("pencil");
  }

  @Test
  void acceptsDatagramsOfEveryListedKeyOnly() throws IOException {
    GossipKeys oldKeys = GossipKeys.readFrom(writeFile("a".repeat(64)));
    GossipKeys bothKeys = GossipKeys.readFrom(writeFile("b".repeat(64) + "\n" + "a".repeat(64)));
    assertThat(bothKeys.verifyDatagram(oldKeys.signDatagram(Unpooled.copyInt(7))))
        .isEqualTo(Unpooled.copyInt(7));
    assertThat(oldKeys.verifyDatagram(bothKeys.signDatagram(Unpooled.copyInt(7)))).isNull();
    assertThat(oldKeys.verifyDatagram(oldKeys.signDatagram(Unpooled.copyInt(7)).setInt(0, 8)))
        .isNull();
    assertThat(oldKeys.verifyDatagram(Unpooled.copyInt(7))).isNull();
  }

  @Test
  void combinesOwnAndDefaultQuotas() throws IOException {
    Principal alice =
        createPrincipal(
            "quota * connections=1 write.rate=1MiB read.rate=1MiB\n"
                + "quota alice write.rate=unlimited");
    Environment environment =
        new Simulator(1).addMachine("broker").startProcess().createEnvironment("main");
    assertThat(alice.openWriteQuota(environment, () -> null, () -> {}).isLimited()).isFalse();
    ByteQuota reads = alice.openReadQuota(environment, () -> {});
    reads.chargeBytes((1 << 20) - 256);
    assertThat(reads.getDelayMillis()).isEqualTo(900);
    assertThat(alice.openReadQuota(environment, () -> {}).getDelayMillis()).isEqualTo(900);
    assertThat(alice.addConnection()).isNull();
    assertThat(String.valueOf(alice.addConnection())).contains("OVERLOADED", "connections=1");
    alice.removeConnection();
    assertThat(alice.addConnection()).isNull();
  }

  @Test
  void keepsOrderPerTopicWhileAnotherShardIsSilent() throws IOException {
    var authorizer = new TopicAuthorizer(createPrincipal("allow alice write topic a*"), names);
    var decisions = new ArrayList<String>();
    var topicId = new TopicId(2, 2);
    authorizer.authorizeTopic(
        Permission.WRITE, new TopicId(1, 1), 10, _ -> decisions.add("silent"));
    authorizer.authorizeTopic(
        Permission.WRITE, topicId, 10, result -> decisions.add("write " + result.isSuccess()));
    authorizer.authorizeTopic(
        Permission.READ, topicId, 10, result -> decisions.add("read " + result.isSuccess()));
    assertThat(lookups).hasSize(2);
    lookups
        .getLast()
        .accept(
            Result.ofValue(
                OperationResult.newBuilder()
                    .setTopic(TopicInfo.newBuilder().setName("a1"))
                    .build()));
    assertThat(decisions).containsExactly("write true", "read false");
    assertThat(authorizer.isKnownAllowed(Permission.WRITE, topicId)).isTrue();
  }

  @Test
  void usesNameFromAnotherLoop() throws IOException {
    var authorizer = new TopicAuthorizer(createPrincipal("allow alice write topic a*"), names);
    var otherLoopNames = new TopicNameCache((_, _, _) -> {}, sharedNames, Runnable::run);
    otherLoopNames.putName(new TopicId(1, 1), "a1");
    otherLoopNames.putName(new TopicId(2, 2), "b1");

    assertThat(authorizer.isKnownAllowed(Permission.WRITE, new TopicId(1, 1))).isTrue();
    assertThat(authorizer.isKnownAllowed(Permission.WRITE, new TopicId(2, 2))).isFalse();
  }

  @Test
  void ignoresSharedNameWhileRequestsWait() throws IOException {
    var authorizer = new TopicAuthorizer(createPrincipal("allow alice write topic a*"), names);
    var topicId = new TopicId(1, 1);
    authorizer.authorizeTopic(Permission.WRITE, topicId, 10, _ -> {});
    sharedNames.putName(topicId, "a1");

    assertThat(authorizer.isKnownAllowed(Permission.WRITE, topicId)).isFalse();
  }

  @Test
  void requestsLocalNameAfterFailedLookup() throws IOException {
    var authorizer = new TopicAuthorizer(createPrincipal("allow alice write topic a*"), names);
    var topicId = new TopicId(1, 1);
    sharedNames.addLookupFailureListener(missingId -> sharedNames.putName(missingId, "a1"));
    authorizer.authorizeTopic(Permission.WRITE, topicId, 10, _ -> {});
    lookups.getFirst().accept(Result.ofFailure(ErrorCode.SHARD_UNAVAILABLE, "no quorum"));

    assertThat(authorizer.isKnownAllowed(Permission.WRITE, topicId)).isTrue();
  }

  @Test
  void listingSkipsPagesWithoutVisibleTopics() throws IOException {
    var topicNames = new TreeSet<>(List.of("a", "b", "c", "d"));
    MetadataService shard =
        (operation, _, callback) -> {
          String name = requireNonNull(topicNames.higher(operation.getListTopics().getAfterName()));
          var page =
              TopicPage.newBuilder()
                  .addTopics(TopicSummary.newBuilder().setName(name))
                  .setHasMore(!name.equals("d"));
          callback.accept(Result.ofValue(OperationResult.newBuilder().setTopicPage(page).build()));
        };
    var pages = new ArrayList<TopicPage>();
    new AuthorizedMetadata(
            shard,
            new TopicAuthorizer(createPrincipal("allow alice read topic c"), names),
            Runnable::run)
        .submitOperation(
            Operation.newBuilder().setListTopics(ListTopics.getDefaultInstance()).build(),
            1,
            result -> pages.add(result.getValue().getTopicPage()));
    assertThat(pages)
        .containsExactly(
            TopicPage.newBuilder()
                .addTopics(TopicSummary.newBuilder().setName("c"))
                .setHasMore(true)
                .build());
  }

  private static StoredPolicy createPolicy(String name, String clientId, String key, long limit) {
    var document = AccessDocument.newBuilder().setName(name).setVersion(1);
    document.addLimitsBuilder().setClientId(clientId).setKey(key).setValue(limit);
    var policy = new StoredPolicy();
    policy.applyDocuments(
        AccessVersion.newBuilder().setVersion(1).setVersionSum(1).build(),
        List.of(document.build()));
    return policy;
  }

  private Principal createPrincipal(String rules) throws IOException {
    return new Principal(
        "alice",
        AccessRules.readFrom(writeFile(rules)),
        clock,
        new SecurityEvents(clock, new Metrics()));
  }

  private Path writeFile(String lines) throws IOException {
    return Files.writeString(directory.resolve("policy"), "version 1\n" + lines);
  }
}
