/**
 * Payloads of the one-way messages that carry appends and pushed reads. Each payload is a sequence
 * of entries, so one frame serves many ranges. May depend on {@code io.seglog.protocol}. Stateless.
 */
package io.seglog.protocol.frame;
