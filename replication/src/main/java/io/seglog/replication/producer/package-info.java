/**
 * Deduplicates batches by producer id, epoch and sequence. May depend only on {@code
 * io.seglog.protocol}. Confined to one data loop; performs no I/O.
 */
package io.seglog.replication.producer;
