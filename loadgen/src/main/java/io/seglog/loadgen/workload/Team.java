package io.seglog.loadgen.workload;

/**
 * Consecutive topics of a {@link TopicSet} that have their own producers and readers.
 *
 * @param index the team's index in the workload
 * @param trafficShare these topics' fraction of the workload's traffic
 */
public record Team(int index, int firstTopicIndex, int topicCount, double trafficShare) {}
