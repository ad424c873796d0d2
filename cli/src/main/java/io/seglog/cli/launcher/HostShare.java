package io.seglog.cli.launcher;

import static java.util.stream.Collectors.joining;

import io.seglog.protocol.Failures;
import io.seglog.runtime.config.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The brokers that one host runs in a multi-host cluster. */
public record HostShare(
    String clusterId,
    String seeds,
    String host,
    String datacenter,
    String rack,
    int firstBrokerId,
    int lastBrokerId) {
  private static final String HOST_KEY_PREFIX = "host.";
  private static final Pattern HOST_VALUE =
      Pattern.compile("(\\S+)\\s+(\\S+)\\s+(\\d{1,9})\\s*-\\s*(\\d{1,9})");
  private static final int MAX_LISTED_HOST_COUNT = 5;

  /**
   * Reads the share of {@code host} from a topology file, which all hosts have in common.
   *
   * @throws IllegalArgumentException if any line is invalid, or none names {@code host}
   */
  public static HostShare readFrom(Path topologyFile, String host) throws IOException {
    Map<String, String> valuesByKey = SettingsFile.readValues(topologyFile);
    String clusterId = removeRequiredValue(valuesByKey, "cluster.id");
    String seeds = removeRequiredValue(valuesByKey, "seeds");
    List<HostShare> shares =
        valuesByKey.entrySet().stream()
            .map(entry -> parseShare(clusterId, seeds, entry.getKey(), entry.getValue()))
            .sorted(Comparator.comparingInt(HostShare::firstBrokerId))
            .toList();
    requireDistinctIds(shares);
    return shares.stream()
        .filter(share -> share.host.equalsIgnoreCase(host))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "the topology has no host %s; its first hosts are: %s"
                    .formatted(
                        Failures.quoteText(host),
                        shares.stream()
                            .limit(MAX_LISTED_HOST_COUNT)
                            .map(HostShare::host)
                            .collect(joining(", ")))));
  }

  public boolean containsBroker(int brokerId) {
    return brokerId >= firstBrokerId && brokerId <= lastBrokerId;
  }

  public int getBrokerCount() {
    return lastBrokerId - firstBrokerId + 1;
  }

  private static String removeRequiredValue(Map<String, String> valuesByKey, String key) {
    String value = valuesByKey.remove(key);
    if (value == null || value.isEmpty()) {
      throw new IllegalArgumentException("the topology must set " + key);
    }
    return value;
  }

  private static HostShare parseShare(String clusterId, String seeds, String key, String value) {
    Matcher fields = HOST_VALUE.matcher(value);
    if (key.startsWith(HOST_KEY_PREFIX) && fields.matches()) {
      var share =
          new HostShare(
              clusterId,
              seeds,
              key.substring(HOST_KEY_PREFIX.length()),
              fields.group(1),
              fields.group(2),
              Integer.parseInt(fields.group(3)),
              Integer.parseInt(fields.group(4)));
      if (share.getBrokerCount() > 0) {
        return share;
      }
    }
    throw new IllegalArgumentException(
        "topology line %s is invalid: expected host.NAME=DATACENTER RACK FIRST_ID-LAST_ID"
            .formatted(Failures.quoteText(key + "=" + value)));
  }

  private static void requireDistinctIds(List<HostShare> sortedShares) {
    for (int index = 1; index < sortedShares.size(); index++) {
      HostShare previous = sortedShares.get(index - 1);
      HostShare share = sortedShares.get(index);
      if (share.firstBrokerId <= previous.lastBrokerId) {
        throw new IllegalArgumentException(
            "the topology assigns broker %d to both %s and %s"
                .formatted(share.firstBrokerId, previous.host, share.host));
      }
    }
  }
}
