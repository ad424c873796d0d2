package io.seglog.security.policy;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import io.seglog.protocol.message.AccessCredential;
import io.seglog.protocol.message.AccessDocument;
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
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The principals of a user file. A line is a name, then SCRAM verifiers, {@code certificate}, or
 * both.
 */
public final class Users {
  public static final String CERTIFICATE = "certificate";

  private final Map<String, Map<ScramMechanism, ScramVerifier>> verifiersByName;
  private final Set<String> certificateNames;
  private final Set<ScramMechanism> coveringMechanisms;
  private final StoredPolicy stored;

  private Users(
      Map<String, Map<ScramMechanism, ScramVerifier>> verifiersByName,
      Set<String> certificateNames,
      Set<ScramMechanism> coveringMechanisms,
      StoredPolicy stored) {
    this.verifiersByName = verifiersByName;
    this.certificateNames = certificateNames;
    this.coveringMechanisms = coveringMechanisms;
    this.stored = stored;
  }

  public static Users readFrom(Path file) throws IOException {
    var users =
        new Users(
            new HashMap<>(),
            new HashSet<>(),
            EnumSet.of(ScramMechanism.SCRAM_SHA_256),
            new StoredPolicy());
    PolicyFile.readLines(file, users::parseLine);
    return users;
  }

  /** Returns a view that also has the users of {@code policy} that the file does not list. */
  public Users withStoredPolicy(StoredPolicy policy) {
    return new Users(verifiersByName, certificateNames, coveringMechanisms, policy);
  }

  /** Returns the line that lets {@code name} authenticate with {@code password}. */
  public static String createEntry(String name, String password) {
    return PolicyFile.parsePrincipal(name)
        + createCredentials(password).stream()
            .map(credential -> " " + credential.getVerifier())
            .collect(Collectors.joining());
  }

  /** Returns a credential of each SCRAM mechanism. */
  public static List<AccessCredential> createCredentials(String password) {
    var random = new SecureRandom();
    return ScramVerifier.MECHANISM_NAMES.stream()
        .map(name ->
            ScramVerifier.fromPassword(
                    ScramMechanism.byName(name),
                    ScramFunctions.salt(ScramVerifier.SALT_BYTES, random),
                    password)
                .toCredential())
        .toList();
  }

  public @Nullable ScramVerifier findVerifier(String name, ScramMechanism mechanism) {
    Map<ScramMechanism, ScramVerifier> fileVerifiers = verifiersByName.get(name);
    return fileVerifiers != null
        ? fileVerifiers.get(mechanism)
        : findCredential(stored.getDocument(name), mechanism.getName())
            .map(credential -> ScramVerifier.parseVerifier(credential.getVerifier()))
            .orElse(null);
  }

  /** Returns mechanisms of which each user with a password has at least one verifier. */
  public Set<ScramMechanism> getCoveringMechanisms() {
    return stored.hasUserWithOnlySha512()
        ? EnumSet.of(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512)
        : Collections.unmodifiableSet(coveringMechanisms);
  }

  public boolean acceptsCertificate(String name) {
    return verifiersByName.containsKey(name)
        ? certificateNames.contains(name)
        : findCredential(stored.getDocument(name), CERTIFICATE).isPresent();
  }

  public boolean isInFile(String name) {
    return verifiersByName.containsKey(name);
  }

  public Stream<String> listFileNames() {
    return verifiersByName.keySet().stream();
  }

  /** Adds the file's credentials of the name of {@code document}. */
  public void addFileItems(AccessDocument.Builder document) {
    verifiersByName
        .getOrDefault(document.getName(), Map.of())
        .values()
        .forEach(verifier -> document.addCredentials(verifier.toCredential()));
    if (certificateNames.contains(document.getName())) {
      document.addCredentialsBuilder().setMechanism(CERTIFICATE);
    }
  }

  static Optional<AccessCredential> findCredential(AccessDocument document, String mechanism) {
    return document.getCredentialsList().stream()
        .filter(credential -> credential.getMechanism().equals(mechanism))
        .findFirst();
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
