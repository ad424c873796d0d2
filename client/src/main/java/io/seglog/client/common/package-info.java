/**
 * What producers, consumers and the admin client share: configuration, errors, monitored
 * connections and routes. May depend on the runtime and protocol modules. Records are immutable and
 * {@link io.seglog.client.common.ClientLoop} is thread-safe; the rest is confined to one event
 * loop.
 */
package io.seglog.client.common;
