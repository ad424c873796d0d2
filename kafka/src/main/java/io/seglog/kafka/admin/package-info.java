/**
 * The APIs that create, change and delete topics. May depend on the connection and cluster
 * packages. Confined to the loop of the connection.
 */
package io.seglog.kafka.admin;
