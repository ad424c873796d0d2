package io.seglog.client.admin;

import io.seglog.protocol.message.TopicInfo;
import java.util.List;

/** A topic and its ranges in index order. Each range is read at a slightly different time. */
public record TopicDescription(TopicInfo info, List<RangeDescription> ranges) {}
