/**
 * Runs Kafka's group coordinator library on an event loop, with no log and no threads. No other
 * package uses the library's classes. Depends on {@code runtime}. Confined to one loop.
 */
package io.seglog.groups.statemachine;
