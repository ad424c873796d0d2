/**
 * The fault suite: records the operations of real clients while real brokers fail, and checks that
 * history. May depend on every other package. One thread injects faults and blocks; the clients and
 * the relay have their own threads.
 */
package io.seglog.systemtests.fault;
