package io.seglog.client.producer;

/** A record that waits for a lookup of its topic before it can be assigned to a range. */
record UnroutedRecord(ProducerRecord content, PendingRecord pending) {}
