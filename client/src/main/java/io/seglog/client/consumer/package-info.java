/**
 * The consumer: pushed reads from range leaders, and catch-up reads from any replica. May depend on
 * {@code io.seglog.client.common} and on the runtime and protocol modules. {@link
 * io.seglog.client.consumer.Consumer} is thread-safe; the rest is confined to the client's event
 * loop.
 */
package io.seglog.client.consumer;
