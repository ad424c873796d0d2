/**
 * Upgrades real brokers of an earlier release under load. May depend on the native and Kafka
 * clients and on the launcher.
 */
package io.seglog.systemtests.upgrade;
