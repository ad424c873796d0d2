/**
 * Connections and datagram sockets. May depend on {@link io.seglog.runtime.Address}, {@code
 * io.seglog.runtime}, {@code metrics}, {@code tls} and {@code io.seglog.protocol}. Unless a type
 * says otherwise, it is confined to one event loop.
 */
package io.seglog.runtime.network;
