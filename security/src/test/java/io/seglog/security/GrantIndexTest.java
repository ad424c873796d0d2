package io.seglog.security;

import static io.seglog.security.policy.ResourceKind.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.TopicId;
import io.seglog.security.policy.AccessRules;
import io.seglog.security.policy.Grant;
import io.seglog.security.policy.GrantIndex;
import io.seglog.security.policy.Permission;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrantIndexTest {
  @Test
  void agreesWithALinearSearchOfRandomRules() {
    var random = new Random(1);
    for (int round = 0; round < 500; round++) {
      List<Grant> grants =
          Stream.generate(() ->
                  new Grant(
                      Permission.READ,
                      TOPIC,
                      drawName(random),
                      random.nextBoolean(),
                      random.nextInt(4) == 0))
              .limit(random.nextInt(20))
              .toList();
      var index = new GrantIndex(grants);
      for (int query = 0; query < 20; query++) {
        String name = drawName(random);
        List<Grant> matches =
            grants.stream()
                .filter(grant ->
                    grant.isPrefix() ? name.startsWith(grant.name()) : name.equals(grant.name()))
                .toList();
        assertThat(index.isAllowed(Permission.READ, TOPIC, name))
            .as("%s under %s", name, grants)
            .isEqualTo(!matches.isEmpty() && matches.stream().noneMatch(Grant::isDeny));
      }
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "allow a read topic *, true",
    "allow a read topic *; deny a write topic secret, true",
    "allow a read topic *; deny a read topic secret, false",
    "allow a read topic *; deny a read topic pay.*, false",
    "allow a read topic re*, false",
    "allow a read topic recovered-*; deny a read topic secret, true",
    "allow a read topic recovered-*; deny a read topic *, false"
  })
  void allowsTopicOfUnknownNameOnlyByEveryNameOrByItsGeneratedOne(String rules, boolean expected) {
    var index =
        new GrantIndex(
            Stream.of(rules.split("; "))
                .flatMap(line -> AccessRules.parseRule(List.of(line.split(" "))).stream())
                .toList());
    String name = "recovered-" + new TopicId(1, 2);

    assertThat(index.isAllowed(Permission.READ, TOPIC, name + "-0")).isEqualTo(expected);
    assertThat(index.isAllowed(Permission.READ, TOPIC, name)).isEqualTo(expected);
  }

  @Test
  void oneDeniedTopicEndsAccessToAllTopicsAndToItsPrefixes() {
    var index =
        new GrantIndex(
            Stream.of("allow a all topic *", "deny a read,describe topic pay.secret")
                .flatMap(line -> AccessRules.parseRule(List.of(line.split(" "))).stream())
                .toList());
    assertThat(index.isAllowed(Permission.READ, TOPIC, "")).isFalse();
    assertThat(index.isAllowed(Permission.WRITE, TOPIC, "")).isFalse();
    assertThat(index.isAllowed(Permission.DELETE, TOPIC, "")).isTrue();
    assertThat(index.canDescribeTopics("pay.")).isFalse();
    assertThat(index.canDescribeTopics("pay.eu")).isTrue();
  }

  private static String drawName(Random random) {
    return Integer.toBinaryString(random.nextInt(2, 64)).substring(1);
  }
}
