package io.seglog.client.admin;

import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.SegmentInfo;
import java.util.List;

/** One range with its retained segments, oldest first. Only the last can be active. */
public record RangeDescription(
    int index, Route route, long startOffset, List<SegmentInfo> segments) {}
