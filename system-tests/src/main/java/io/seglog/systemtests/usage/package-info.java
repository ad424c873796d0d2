/** Checks usage rankings and storage quotas on real brokers. May depend on every module. */
package io.seglog.systemtests.usage;
