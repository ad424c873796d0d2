/**
 * The entry point of the Java client, {@link io.seglog.client.SeglogClient}. May depend on its
 * sub-packages and on the runtime and protocol modules. Thread-safe.
 */
package io.seglog.client;
