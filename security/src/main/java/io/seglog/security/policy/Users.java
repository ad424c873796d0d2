package io.seglog.security.policy;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The principals of a user file. A line is a name, then SCRAM verifiers, {@code certificate}, or
 * both.
 */
public final class Users {
  private static final String CERTIFICATE = "certificate";

  private final Map<String, Map<ScramMechanism, ScramVerifier>> verifiersByName = new HashMap<>();
  private final Set<String> certificateNames = new HashSet<>();
  private final Set<ScramMechanism> coveringMechanisms = EnumSet.of(ScramMechanism.SCRAM_SHA_256);

  private Users() {}

  public static Users readFrom(Path file) throws IOException {
    var users = new Users();
    PolicyFile.readLines(file, users::parseLine);
    return users;
  }

  /** Returns the line that lets {@code name} authenticate with {@code password}. */
  public static String createEntry(String name, String password) {
    var random = new SecureRandom();
    var line = new StringBuilder(PolicyFile.parsePrincipal(name));
    for (String mechanismName : ScramVerifier.MECHANISM_NAMES) {
      byte[] salt = ScramFunctions.salt(ScramVerifier.SALT_BYTES, random);
      line.append(' ')
          .append(
              ScramVerifier.fromPassword(ScramMechanism.byName(mechanismName), salt, password)
                  .formatVerifier());
    }
    return line.toString();
  }

  public @Nullable ScramVerifier findVerifier(String name, ScramMechanism mechanism) {
    return verifiersByName.getOrDefault(name, Map.of()).get(mechanism);
  }

  /** Returns mechanisms of which each user with a password has at least one verifier. */
  public Set<ScramMechanism> getCoveringMechanisms() {
    return Collections.unmodifiableSet(coveringMechanisms);
  }

  public boolean acceptsCertificate(String name) {
    return certificateNames.contains(name);
  }

  private void parseLine(List<String> words) {
    if (words.size() < 2) {
      throw new IllegalArgumentException("expected a name and at least one credential");
    }
    String name = PolicyFile.parsePrincipal(words.getFirst());
    var verifiers = new EnumMap<ScramMechanism, ScramVerifier>(ScramMechanism.class);
    if (verifiersByName.put(name, verifiers) != null) {
      throw new IllegalArgumentException("principal " + name + " is listed twice");
    }
    for (String word : words.subList(1, words.size())) {
      if (word.equalsIgnoreCase(CERTIFICATE)) {
        certificateNames.add(name);
      } else {
        ScramVerifier verifier = ScramVerifier.parseVerifier(word);
        if (verifiers.put(verifier.mechanism(), verifier) != null) {
          throw new IllegalArgumentException(
              "principal " + name + " has two " + verifier + " credentials");
        }
      }
    }
    if (!verifiers.containsKey(ScramMechanism.SCRAM_SHA_256)) {
      coveringMechanisms.addAll(verifiers.keySet());
    }
  }
}
