/**
 * Authenticates a broker's peers, and applies access rules and quotas to them. Depends on {@code
 * runtime} and {@code metadata}. Classes are thread-safe unless they belong to one connection or
 * loop. A broker without security loads only the settings.
 */
package io.seglog.security;
