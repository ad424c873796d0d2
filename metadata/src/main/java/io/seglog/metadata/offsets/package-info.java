/**
 * A group coordinator's access to committed offsets. May depend on {@code io.seglog.metadata}, its
 * {@code operation} package, {@code io.seglog.runtime} and {@code io.seglog.protocol}. Each session
 * is confined to the loop of its {@code MetadataService}.
 */
package io.seglog.metadata.offsets;
