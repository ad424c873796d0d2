/**
 * Reads committed batches from local and remote replicas. May depend on the interfaces in {@code
 * io.seglog.replication} and on lower modules. Confined to one data loop.
 */
package io.seglog.replication.read;
