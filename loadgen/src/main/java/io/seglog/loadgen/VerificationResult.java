package io.seglog.loadgen;

import java.util.List;

/**
 * The outcome of checking all records of a run.
 *
 * @param verifiedReadCount summed over all readers
 * @param churnedTopicCount additional topics that were created, written and deleted
 * @param violations descriptions of the first few wrong answers
 * @param failures one example of a failed operation from each producer and from the churn; a
 *     failure is not a wrong answer
 */
public record VerificationResult(
    long acknowledgedCount,
    long failedCount,
    long verifiedReadCount,
    long churnedTopicCount,
    long violationCount,
    List<String> violations,
    List<String> failures) {}
