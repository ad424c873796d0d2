/**
 * Serves native appends and subscriptions. May depend on the replication, membership, runtime and
 * protocol modules. Each instance is confined to one data loop.
 */
package io.seglog.server.listener;
