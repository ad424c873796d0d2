/**
 * The interfaces through which all other code gets time, randomness, threads, network and disk, so
 * that it runs unchanged in the simulator. May depend only on {@code io.seglog.protocol}. Unless a
 * type says otherwise, it is confined to one event loop.
 */
package io.seglog.runtime;
