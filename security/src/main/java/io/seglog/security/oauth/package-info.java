/**
 * Verifies the signed tokens of SASL OAUTHBEARER. Depends on {@code runtime}, and is the only user
 * of the JOSE library. Thread-safe. A broker without OAuth loads only the settings.
 */
package io.seglog.security.oauth;
