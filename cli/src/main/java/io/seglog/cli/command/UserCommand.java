package io.seglog.cli.command;

import io.seglog.cli.output.Terminal;
import io.seglog.protocol.message.AccessChange;
import io.seglog.protocol.message.AccessCredential;
import io.seglog.security.policy.ScramVerifier;
import io.seglog.security.policy.Users;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code seglog user}. */
@Command(description = "Manages the users that the cluster stores.")
public final class UserCommand {
  record UserRow(String name, List<String> credentials, String source) {}

  private final Terminal terminal;

  public UserCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Command(
      name = "set",
      description = {
        "Creates a user, or replaces its password and closes the connections that used the old"
            + " one.",
        "Reads the password from the terminal, or else from the first line of standard input."
      },
      footer = "  seglog user set alice < alice.password")
  void setUser(
      @Parameters(paramLabel = "NAME", description = "Name of the principal.") String name,
      @Option(
              names = "--certificate",
              description = "Accepts a client certificate with this name, and reads no password.")
          boolean acceptsCertificate,
      @Mixin ClientOptions options)
      throws IOException {
    List<AccessCredential> credentials =
        acceptsCertificate
            ? List.of(AccessCredential.newBuilder().setMechanism(Users.CERTIFICATE).build())
            : Users.createCredentials(CredentialCommand.readPassword(terminal));
    AccessCommand.applyChange(
        terminal,
        options,
        AccessChange.newBuilder().setName(name).addAllAddedCredentials(credentials));
  }

  @Command(
      name = "delete",
      description = "Removes a user's credentials, and closes its connections. Its rules remain.",
      footer = "  seglog user delete alice")
  void deleteUser(
      @Parameters(paramLabel = "NAME", description = "Name of the principal.") String name,
      @Mixin ClientOptions options) {
    AccessCommand.applyRemoval(
        terminal,
        options,
        AccessChange.newBuilder()
            .setName(name)
            .addAllRemovedMechanisms(ScramVerifier.MECHANISM_NAMES)
            .addRemovedMechanisms(Users.CERTIFICATE),
        "credential");
  }

  @Command(
      name = "list",
      description = "Lists the stored users and those of users.conf.",
      footer = "  seglog user list")
  void listUsers(@Mixin ClientOptions options) {
    terminal.printRows(
        options.json,
        options.callAdmin(admin -> admin.describeAccess("")).stream()
            .filter(document -> document.getCredentialsCount() > 0)
            .map(document ->
                new UserRow(
                    document.getName(),
                    document.getCredentialsList().stream()
                        .map(AccessCredential::getMechanism)
                        .toList(),
                    AccessCommand.getSource(document)))
            .toList());
  }
}
