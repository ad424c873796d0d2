/**
 * Gives the public native client and Kafka's Java client one interface for tests. A driver passes
 * records and exceptions on unchanged, so each user records and checks them with its own code.
 */
package io.seglog.systemtests.driver;
