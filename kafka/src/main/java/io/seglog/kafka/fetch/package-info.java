/**
 * Fetch, ListOffsets and OffsetForLeaderEpoch. May depend on the connection and cluster packages.
 * {@code RangeCursor} and {@code SessionReader} are confined to the loop that owns their ranges,
 * and the other classes to the loop of the connection.
 */
package io.seglog.kafka.fetch;
