package io.seglog.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.seglog.security.policy.AccessRules;
import io.seglog.security.policy.Users;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

/** An invalid file must fail with a message that names it, which keeps the previous policy. */
class PolicyFilesFuzzTest {
  @TempDir private static Path directory;

  @MethodSource("listSeedLines")
  @FuzzTest(maxDuration = "60s")
  void readsOrRefusesAnyLines(byte[] lines) throws IOException {
    Path file = directory.resolve("policy.conf");
    Files.writeString(file, "version 1\n" + new String(lines, UTF_8));
    try {
      AccessRules rules = AccessRules.readFrom(file);
      assertThat(rules.getGrants("alice")).doesNotContainNull();
      assertThat(rules.listTopicWriteGrants()).doesNotContainKey(AccessRules.WILDCARD);
    } catch (IOException e) {
      assertThat(e).hasMessageContaining(file.toString());
    }
    try {
      assertThat(Users.readFrom(file)).isNotNull();
    } catch (IOException e) {
      assertThat(e).hasMessageContaining(file.toString());
    }
  }

  static Stream<byte[]> listSeedLines() {
    return Stream.of(
            "allow alice read,write topic a*\ndeny * all transactional-id b\r\n",
            "allow oauth:* alter cluster # comment\nallow alice read group \"c\"",
            "quota alice write.rate=1MiB\nquota oauth:a write.rate=9999999999999999999TiB",
            "deny",
            Users.createEntry("alice", "password-of-alice"),
            "bob " + Users.CERTIFICATE)
        .map(lines -> lines.getBytes(UTF_8));
  }
}
