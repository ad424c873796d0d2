/**
 * The event loop, its clock, and ways to arrange tasks on it. Depends on no other package of the
 * runtime. Unless a type says otherwise, it is confined to one event loop.
 */
package io.seglog.runtime.loop;
