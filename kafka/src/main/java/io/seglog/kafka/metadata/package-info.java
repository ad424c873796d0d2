/**
 * The APIs that describe brokers and topics. May depend on the connection, cluster and admin
 * packages. Confined to the loop of the connection.
 */
package io.seglog.kafka.metadata;
