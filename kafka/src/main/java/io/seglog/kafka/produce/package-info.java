/**
 * Produce. May depend on the connection, cluster and gateway packages. A request belongs to the
 * loop of its connection, and hands each other loop its batches in one task.
 */
package io.seglog.kafka.produce;
