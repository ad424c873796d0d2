package io.seglog.simulation.locality;

/**
 * Teams of 8 producers that each write all of the team's topics, with Zipf-distributed traffic.
 *
 * @param recordsPerSecond the rate of an ordinary team
 * @param readerCount readers of each team, of 4 consumers each
 */
public record TeamProfile(
    int teamCount, int topicsPerTeam, int recordsPerSecond, int readerCount, Variant variant) {
  /** A change to the plain workload. */
  public enum Variant {
    PLAIN,
    /** One team sends 10 times the rate, and a quarter of the teams twice. */
    SKEWED,
    /** Each topic is created through another connection, so teams start on many brokers. */
    SCATTERED,
    /** The hottest topics change every 5 s. */
    SHIFTING,
    /** All teams send a fifth of their records to one topic of 48 ranges. */
    SHARED_TOPIC
  }
}
