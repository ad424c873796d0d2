/**
 * The batching, idempotent producer. May depend on {@code io.seglog.client.common} and on the
 * runtime and protocol modules. {@link io.seglog.client.producer.Producer} and its buffer budget
 * are thread-safe; the rest is confined to the client's event loop.
 */
package io.seglog.client.producer;
