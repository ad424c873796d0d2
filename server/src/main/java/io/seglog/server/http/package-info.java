/**
 * Serves health checks, metrics and the read-only console. May depend on the assembled {@link
 * io.seglog.server.Broker}. Requests run on virtual threads, and read the broker on its control
 * loop.
 */
package io.seglog.server.http;
