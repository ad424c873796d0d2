/**
 * Holds the replicas and data files of a store, and finds their indexes. May depend on {@code
 * io.seglog.storage.context}, {@code io.seglog.storage.index} and their dependencies. Confined to
 * the data loop after recovery, except where a member says otherwise.
 */
package io.seglog.storage.inventory;
