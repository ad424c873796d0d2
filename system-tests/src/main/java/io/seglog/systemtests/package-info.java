/**
 * Fixtures for tests on real broker processes. May depend on every other package. Calls block, and
 * their timeouts only detect a hang, so they hold on a slow host.
 */
package io.seglog.systemtests;
