/**
 * Ways to arrange tasks on an {@link io.seglog.runtime.EventLoop}. Unless a type says otherwise, it
 * is confined to one event loop.
 */
package io.seglog.runtime.loop;
