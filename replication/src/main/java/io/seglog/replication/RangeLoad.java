package io.seglog.replication;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Route;

/** The smoothed write rate of a range whose active segment this broker leads. */
public record RangeLoad(RangeId rangeId, Route route, long bytesPerSecond) {}
