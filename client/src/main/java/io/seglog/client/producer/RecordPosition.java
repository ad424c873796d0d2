package io.seglog.client.producer;

/** Where an acknowledged record is stored in its topic. */
public record RecordPosition(int rangeIndex, long offset) {}
