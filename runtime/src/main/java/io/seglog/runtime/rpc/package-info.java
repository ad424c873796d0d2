/**
 * Calls and one-way messages of the native protocol, over any {@link
 * io.seglog.runtime.network.Network}. May depend on {@code io.seglog.runtime} and {@code
 * io.seglog.protocol}. Confined to one loop.
 */
package io.seglog.runtime.rpc;
