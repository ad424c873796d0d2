/**
 * A broker's data directory, and the files that tolerate crashes and damage in it. May depend only
 * on {@code io.seglog.protocol}. Calls block, so they run on workers.
 */
package io.seglog.runtime.disk;
