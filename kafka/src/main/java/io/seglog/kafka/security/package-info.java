/**
 * Authenticates Kafka connections and authorizes their requests. Depends on {@code security}.
 * Confined to the connection's loop.
 */
package io.seglog.kafka.security;
