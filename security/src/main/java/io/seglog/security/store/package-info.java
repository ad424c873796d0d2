/**
 * Stores users, rules and quotas in registers, and keeps each broker's copy current. Confined to
 * the control loop. See docs/internals/formats/access-policy.md.
 */
package io.seglog.security.store;
