/**
 * Measures what consumer groups of several client libraries notice of coordinator moves, on real
 * broker processes. May depend on the native and Kafka clients and on the launcher.
 */
package io.seglog.systemtests.moves;
