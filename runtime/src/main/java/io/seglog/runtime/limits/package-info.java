/**
 * Pacing, retry delays, and limits on rates, concurrency and cached bytes. May depend on {@code
 * io.seglog.runtime} and {@code io.seglog.protocol}. Unless a type says otherwise, it is confined
 * to one event loop.
 */
package io.seglog.runtime.limits;
