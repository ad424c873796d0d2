/**
 * Records what the public native and Kafka clients send and receive while brokers fail, and checks
 * the record against the documented promises. It shares the fault injection of {@code
 * io.seglog.systemtests.fault} and the drivers, but deliberately no recording or checking code, so
 * that a defect in one checker cannot hide a violation from both. Each client runs on its own
 * thread.
 */
package io.seglog.systemtests.audit;
