/**
 * Serves the Kafka protocol over the same append, read, group and admin services as the native
 * protocol. May depend on every module except the server. Each data loop has its own adapter, and a
 * connection stays on the loop that it is assigned to.
 */
package io.seglog.kafka;
