package io.seglog.cli.command;

import io.seglog.cli.output.Terminal;
import io.seglog.client.admin.Admin;
import io.seglog.client.common.SeglogException;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.AccessChange;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.AccessLimit;
import io.seglog.protocol.message.AccessRule;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.security.policy.AccessChanges;
import io.seglog.security.policy.AccessRules;
import io.seglog.security.policy.Grant;
import io.seglog.security.policy.Quota;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code seglog access}. */
@Command(description = "Manages the access rules and client quotas that the cluster stores.")
public final class AccessCommand {
  private static final String RULE_DESCRIPTION =
      "The words of a line of access.conf: allow|deny PRINCIPAL PERMISSIONS RESOURCE";

  record RuleRow(String rule, String source) {}

  /** The principal, the client id or both to which a quota applies. */
  static final class QuotaEntity {
    @Option(
        names = "--principal",
        paramLabel = "NAME",
        defaultValue = "",
        description = "A principal, or * for each one.")
    String principal = "";

    @Option(
        names = "--client-id",
        paramLabel = "ID",
        defaultValue = "",
        description = "A Kafka client id, or * for each one.")
    String clientId = "";

    AccessChange.Builder startChange() {
      if (principal.isEmpty() && clientId.isEmpty()) {
        throw new IllegalArgumentException("a quota needs --principal, --client-id or both");
      }
      return AccessChange.newBuilder()
          .setName(principal.isEmpty() ? AccessChanges.CLIENT_PREFIX + clientId : principal);
    }

    AccessLimit.Builder startLimit(String key) {
      return AccessLimit.newBuilder().setClientId(clientId).setKey(key.toLowerCase(Locale.ROOT));
    }
  }

  private final Terminal terminal;

  public AccessCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Command(
      name = "add",
      description = "Adds a rule.",
      footer = "  seglog access add allow alice read,write topic 'payments.*'")
  void addRule(
      @Parameters(paramLabel = "WORD", arity = "4..*", description = RULE_DESCRIPTION)
          List<String> words,
      @Mixin ClientOptions options) {
    applyChange(
        terminal,
        options,
        AccessChange.newBuilder().setName(words.get(1)).addAllAddedRules(parseRules(words)));
  }

  @Command(
      name = "remove",
      description = "Removes a rule.",
      footer = "  seglog access remove allow alice write topic 'payments.*'")
  void removeRule(
      @Parameters(paramLabel = "WORD", arity = "4..*", description = RULE_DESCRIPTION)
          List<String> words,
      @Mixin ClientOptions options) {
    applyRemoval(
        terminal,
        options,
        AccessChange.newBuilder().setName(words.get(1)).addAllRemovedRules(parseRules(words)),
        "rule");
  }

  @Command(
      name = "set-quota",
      description = "Sets limits that apply on each broker.",
      footer = "  seglog access set-quota --principal alice write.rate=50MiB")
  void setQuota(
      @Mixin QuotaEntity entity,
      @Parameters(
              paramLabel = "KEY=VALUE",
              arity = "1..*",
              description = "write.rate, read.rate, connections or create.rate.")
          Map<String, String> valuesByKey,
      @Mixin ClientOptions options) {
    AccessChange.Builder change = entity.startChange();
    valuesByKey.forEach((key, value) -> {
      AccessLimit.Builder limit = entity.startLimit(key);
      change.addAddedLimits(limit.setValue(Quota.parseLimit(limit.getKey(), value)));
    });
    applyChange(terminal, options, change);
  }

  @Command(
      name = "remove-quota",
      description = "Removes limits.",
      footer = "  seglog access remove-quota --principal alice write.rate")
  void removeQuota(
      @Mixin QuotaEntity entity,
      @Parameters(paramLabel = "KEY", arity = "1..*", description = "Keys of the limits.")
          List<String> keys,
      @Mixin ClientOptions options) {
    AccessChange.Builder change = entity.startChange();
    keys.forEach(key -> change.addRemovedLimits(entity.startLimit(key)));
    applyRemoval(terminal, options, change, "quota");
  }

  @Command(
      name = "list",
      description = "Lists the stored rules and quotas, and those of access.conf.",
      footer = "  seglog access list --principal alice")
  void listRules(
      @Option(
              names = "--principal",
              paramLabel = "NAME",
              defaultValue = "",
              description = "Lists only the lines with this name.")
          String principal,
      @Mixin ClientOptions options) {
    var rows = new ArrayList<RuleRow>();
    for (AccessDocument document : options.callAdmin(admin -> admin.describeAccess(principal))) {
      for (AccessRule rule : document.getRulesList()) {
        rows.add(
            new RuleRow(Grant.fromRule(rule).formatLine(document.getName()), getSource(document)));
      }
      for (AccessLimit limit : document.getLimitsList()) {
        rows.add(new RuleRow(formatLimit(document.getName(), limit), getSource(document)));
      }
    }
    terminal.printRows(options.json, rows);
  }

  @Command(
      name = "restore",
      description =
          "Makes the stored policy usable after a shard recovery has lost part of it. If no broker"
              + " has a copy, only the surviving deny rules and quotas remain.",
      footer = "  seglog access restore --accept-data-loss")
  void restorePolicy(
      @Option(
              names = "--accept-data-loss",
              required = true,
              description = "Confirms that users and rules may be lost or outdated.")
          boolean acceptsDataLoss,
      @Mixin ClientOptions options) {
    if (!acceptsDataLoss) {
      throw new IllegalArgumentException("a restore needs --accept-data-loss");
    }
    options.callAdmin(Admin::restoreAccess);
    terminal.printResult(
        options.json,
        Map.of("restored", true),
        "The stored policy is usable. Review it with: seglog access list");
  }

  static String getSource(AccessDocument document) {
    return document.getIsFromFile() ? "file" : "stored";
  }

  static void applyChange(Terminal terminal, ClientOptions options, AccessChange.Builder change) {
    printChange(terminal, options, change, submitChange(options, change));
  }

  /** Fails if nothing matches, so that a misspelled revocation does not pass for one. */
  static void applyRemoval(
      Terminal terminal, ClientOptions options, AccessChange.Builder change, String itemName) {
    if (!submitChange(options, change)) {
      throw new CommandException(
          1, "%s has no such stored %s".formatted(Failures.quoteText(change.getName()), itemName));
    }
    printChange(terminal, options, change, true);
  }

  private static boolean submitChange(ClientOptions options, AccessChange.Builder change) {
    try {
      return options.callAdmin(admin -> admin.changeAccess(change.build()));
    } catch (CompletionException e) {
      if (e.getCause() instanceof SeglogException cause
          && cause.getFailure().getCode() == ErrorCode.STORAGE_QUOTA_EXCEEDED) {
        throw new CommandException(
            CommandException.FAILURE_STATUS,
            Failures.formatFailure(cause.getFailure())
                + "\n"
                + "Remove unused users and rules; see `seglog user list` and `seglog access"
                + " list`.");
      }
      throw e;
    }
  }

  private static void printChange(
      Terminal terminal, ClientOptions options, AccessChange.Builder change, boolean changed) {
    terminal.printResult(
        options.json,
        Map.of("changed", changed),
        "%s %s: %s"
            .formatted(
                changed ? "Changed" : "Unchanged",
                change.getName(),
                AccessChanges.formatChange(change.build())));
  }

  private static List<AccessRule> parseRules(List<String> words) {
    List<Grant> grants = AccessRules.parseRule(words);
    if (grants.isEmpty()) {
      throw new IllegalArgumentException(
          "a rule starts with allow or deny; for a quota, use set-quota");
    }
    return grants.stream().map(Grant::toRule).toList();
  }

  private static String formatLimit(String name, AccessLimit limit) {
    boolean hasBothNames =
        !limit.getClientId().isEmpty() && !name.startsWith(AccessChanges.CLIENT_PREFIX);
    return "quota %s%s %s=%s"
        .formatted(
            name,
            hasBothNames ? " " + AccessChanges.CLIENT_PREFIX + limit.getClientId() : "",
            limit.getKey(),
            limit.getValue() == Quota.UNLIMITED ? "unlimited" : String.valueOf(limit.getValue()));
  }
}
