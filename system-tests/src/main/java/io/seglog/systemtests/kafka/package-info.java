/** Sends single Kafka requests to a chosen broker, which no client library can. */
package io.seglog.systemtests.kafka;
