/**
 * Configures and assembles a broker. May depend on every shipped module except {@code client},
 * {@code loadgen} and {@code cli}. Each service is created on the loop that owns it.
 */
package io.seglog.server;
