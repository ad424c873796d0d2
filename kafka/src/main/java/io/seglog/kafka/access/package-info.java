/** Serves Kafka's APIs for ACLs, SCRAM credentials and client quotas. Confined to one data loop. */
package io.seglog.kafka.access;
