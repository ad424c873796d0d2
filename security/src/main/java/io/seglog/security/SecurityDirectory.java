package io.seglog.security;

import io.seglog.security.policy.AccessRules;
import io.seglog.security.policy.GossipKeys;
import io.seglog.security.policy.StoredPolicy;
import io.seglog.security.policy.Users;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The current content of the files in {@code security.dir}, and the stored policy. */
record SecurityDirectory(
    WatchedFiles<BrokerCertificates> certificates,
    WatchedFiles<GossipKeys> gossipKeys,
    WatchedFiles<Users> users,
    WatchedFiles<AccessRules> rules,
    StoredPolicy stored) {

  static SecurityDirectory readFrom(Path directory, String advertisedHost) throws IOException {
    Path authorityFile = directory.resolve("ca.pem");
    Path identityFile = directory.resolve("broker.pem");
    Path keyFile = directory.resolve("gossip.keys");
    Path userFile = directory.resolve("users.conf");
    Path accessFile = directory.resolve("access.conf");
    return new SecurityDirectory(
        new WatchedFiles<>(
            List.of(authorityFile, identityFile),
            () -> BrokerCertificates.readFrom(authorityFile, identityFile, advertisedHost)),
        new WatchedFiles<>(List.of(keyFile), () -> GossipKeys.readFrom(keyFile)),
        new WatchedFiles<>(List.of(userFile), () -> Users.readFrom(userFile)),
        new WatchedFiles<>(List.of(accessFile), () -> AccessRules.readFrom(accessFile)),
        new StoredPolicy());
  }

  Users getUsers() {
    return users.getValue().withStoredPolicy(stored);
  }

  AccessRules getRules() {
    return rules.getValue().withStoredPolicy(stored);
  }

  /** Reloads what has changed, which blocks, and returns whether anything has. */
  boolean pollFiles() {
    boolean reloaded = false;
    for (WatchedFiles<?> files : listFiles()) {
      reloaded |= files.pollFiles();
    }
    return reloaded;
  }

  long countInvalidFiles() {
    return listFiles().stream().filter(WatchedFiles::isInvalid).count();
  }

  private List<WatchedFiles<?>> listFiles() {
    return List.of(certificates, gossipKeys, users, rules);
  }
}
