/**
 * Describes traffic: workload files, the topics that they imply, and their random distributions.
 * Depends on {@code io.seglog.runtime.config}. All types but {@code TrafficSampler} are immutable.
 */
package io.seglog.loadgen.workload;
