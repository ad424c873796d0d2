/**
 * Kafka's consumer group APIs, as adapters over {@code io.seglog.groups}. A request moves from its
 * connection's loop to the control loop, and its response moves back.
 */
package io.seglog.kafka.group;
