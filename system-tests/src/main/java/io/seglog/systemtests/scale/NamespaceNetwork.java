package io.seglog.systemtests.scale;

import static java.util.stream.Collectors.joining;

import io.seglog.systemtests.Programs;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One network namespace per rack, routed through the namespace of this process. This process must
 * have been started with {@link #UNSHARE_COMMAND}, so that nothing outlives it.
 */
final class NamespaceNetwork {
  static final List<String> UNSHARE_COMMAND =
      List.of("unshare --map-root-user --net --mount-proc --pid --fork --kill-child".split(" "));
  private static final int DATACENTER_COUNT = 3;
  private static final String SCRIPT_PREFIX = "set -e; PATH=$PATH:/usr/sbin:/sbin\n";

  /** The namespace that stands for the host of one rack. */
  record Rack(int index) {
    String getName() {
      return "r" + index;
    }

    String getDatacenter() {
      return "dc" + index % DATACENTER_COUNT;
    }

    String getAddress() {
      return "10.0." + index + ".2";
    }

    List<String> createCommandPrefix() {
      return List.of("nsenter", "--net=/run/netns/" + getName());
    }
  }

  private final List<Rack> racks;

  NamespaceNetwork(int rackCount) {
    racks = IntStream.range(0, rackCount).mapToObj(Rack::new).toList();
    runScript("mount -t tmpfs none /run; ip link set lo up; sysctl -q net.ipv4.ip_forward=1");
    for (Rack rack : racks) {
      runScript(
          """
          ip netns add %1$s
          ip link add %1$s type veth peer name eth0 netns %1$s
          ip address add 10.0.%2$d.1/24 dev %1$s
          ip link set %1$s up
          ip -n %1$s address add %3$s/24 dev eth0
          ip -n %1$s link set eth0 up
          ip -n %1$s link set lo up
          ip -n %1$s route add default via 10.0.%2$d.1
          """
              .formatted(rack.getName(), rack.index(), rack.getAddress()));
    }
  }

  /** Returns whether this host permits the namespaces, and has the programs that configure them. */
  static boolean isSupported() {
    String script = SCRIPT_PREFIX + String.join(" ", UNSHARE_COMMAND) + " nft list ruleset; ip -V";
    return Programs.runProgram(new ProcessBuilder("sh", "-c", script), "").exitStatus() == 0;
  }

  List<Rack> getRacks() {
    return racks;
  }

  /**
   * Drops the packets between {@code datacenter} and everything else. They are dropped on arrival,
   * because a sender's kernel reports its own drops to TCP.
   */
  void isolateDatacenter(String datacenter) {
    String addresses =
        streamRacks(datacenter).map(Rack::getAddress).collect(joining(",", "{", "}"));
    runScript(
        streamRacks(datacenter)
                .map(rack -> formatDrop("ip netns exec " + rack.getName(), "saddr != " + addresses))
                .collect(joining())
            + formatDrop("", "saddr %1$s ip daddr != %1$s".formatted(addresses)));
  }

  void reconnectDatacenter(String datacenter) {
    runScript(
        streamRacks(datacenter)
                .map(rack -> "ip netns exec " + rack.getName() + " nft flush ruleset\n")
                .collect(joining())
            + "nft flush ruleset");
  }

  private Stream<Rack> streamRacks(String datacenter) {
    return racks.stream().filter(rack -> rack.getDatacenter().equals(datacenter));
  }

  private static String formatDrop(String commandPrefix, String condition) {
    return "%s nft 'table ip cut { chain cut { type filter hook prerouting priority 0; ip %s drop; }; }'\n"
        .formatted(commandPrefix, condition);
  }

  private static void runScript(String script) {
    Programs.runProgram(new ProcessBuilder("sh", "-c", SCRIPT_PREFIX + script), "")
        .requireSuccess();
  }
}
