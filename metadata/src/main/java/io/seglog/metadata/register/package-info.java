/**
 * The proposers of replicated registers, and the register maintenance of a shard's leader. The rule
 * numbers refer to docs/internals/rules/registers.md. May depend on {@code io.seglog.metadata}, its
 * {@code operation} and {@code state} packages, {@code io.seglog.runtime} and {@code
 * io.seglog.protocol}. Each client is confined to the loop of its {@code MetadataService}.
 */
package io.seglog.metadata.register;
