package io.seglog.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.ongres.scram.common.ScramMechanism;
import io.seglog.security.policy.ScramVerifier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** In the tables, {@code ^} stands for the separator of the mechanism. */
class SaslCredentialTest {
  @ParameterizedTest
  @CsvSource({
    "^alice^pass word, /alice/pass word",
    "bob^alice^secret, bob/alice/secret",
    "alice^secret,",
    "^^secret,",
    "^alice^,",
    "^alice^secret^,",
    "'',"
  })
  void parsesPlainMessage(String message, @Nullable String expectedFields) {
    assertThat(formatFields(SaslCredential.parsePlain(message.replace('^', '\0'))))
        .isEqualTo(expectedFields);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "n,,^auth=Bearer a.b.c^^|//a.b.c",
        "y,a=x=3Dy,^host=h^auth=bearer  a.b.c^traceId=1^^|x=y//a.b.c",
        "n,,^auth=Bearer a.b.c^|",
        "n,,^auth=Basic a.b.c^^|",
        "n,,^auth=Bearer a^auth=Bearer b^^|",
        "n,,^noauth=Bearer a.b.c^^|",
        "p=tls-unique,,^auth=Bearer a.b.c^^|",
        "^|"
      })
  void parsesBearerMessage(String message, @Nullable String expectedFields) {
    assertThat(formatFields(SaslCredential.parseBearer(message.replace('^', '\1'))))
        .isEqualTo(expectedFields);
  }

  @MethodSource("listSeedMessages")
  @FuzzTest
  void parsesOrRefusesAnyMessage(byte[] bytes) {
    String message = new String(bytes, UTF_8);
    SaslCredential bearer = SaslCredential.parseBearer(message);
    if (bearer != null) {
      assertThat(message).contains(" " + bearer.secret() + "\1");
    }
    SaslCredential plain = SaslCredential.parsePlain(message);
    if (plain != null) {
      assertThat(
              ScramVerifier.createUnmatchable(ScramMechanism.SCRAM_SHA_256, bytes)
                  .matchesPassword(plain.secret()))
          .isFalse();
    }
  }

  static Stream<byte[]> listSeedMessages() {
    return Stream.of(
            "\0alice\0secret",
            "\0alice\0\u00ad",
            "\0alice\0\u05d0a\ud83d\ude00",
            "n,a=alice,\1auth=Bearer a.b.c\1key=value\1\1",
            "n,,\1auth=Bearer" + " ".repeat(16_000) + "\1\1",
            "n,," + "\1key=value".repeat(1600) + "\1\1")
        .map(message -> message.getBytes(UTF_8));
  }

  private static @Nullable String formatFields(@Nullable SaslCredential credential) {
    return credential == null
        ? null
        : String.join(
            "/", credential.authorizationId(), credential.userName(), credential.secret());
  }
}
