/**
 * Stores a group's records in the shard of its name. Knows nothing of their content, and depends on
 * no other package of this module. Confined to the control loop.
 */
@NullMarked
package io.seglog.groups.store;

import org.jspecify.annotations.NullMarked;
