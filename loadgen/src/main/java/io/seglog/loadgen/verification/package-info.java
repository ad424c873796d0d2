/**
 * Checks every record that a reader receives against what the producers sent, in memory that is
 * proportional to producers times ranges. Depends on {@code io.seglog.loadgen.workload}.
 *
 * <p>A <em>stream</em> is the records of one producer in one range, numbered from 0 by sequence.
 */
package io.seglog.loadgen.verification;
