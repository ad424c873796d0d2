/**
 * Records what clients send and receive, and checks it against the guarantees G1, G2, G3 and G6.
 * Start at {@link io.seglog.history.History}. Knows no client or transport, and may depend only on
 * {@code io.seglog.protocol}. Thread-safe, with one lock per topic name.
 */
package io.seglog.history;
