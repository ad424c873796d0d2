/** The loss of simulated shards, and the operator's steps that recover them. */
package io.seglog.simulation.recovery;
