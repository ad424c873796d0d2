/**
 * The group consumer and group administration. Depends on {@code consumer}, {@code admin} and
 * {@code common}. The public classes are thread-safe; membership runs on the client's event loop.
 */
package io.seglog.client.group;
