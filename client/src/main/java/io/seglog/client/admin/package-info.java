/**
 * Administration of topics and of the cluster. May depend on {@code io.seglog.client.common} and on
 * the runtime and protocol modules. {@link io.seglog.client.admin.Admin} is thread-safe; the rest
 * is immutable or confined to the client's event loop.
 */
package io.seglog.client.admin;
