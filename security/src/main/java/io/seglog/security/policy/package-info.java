/**
 * Parses the user, access and gossip key files into immutable values. Depends on {@code runtime}.
 */
package io.seglog.security.policy;
