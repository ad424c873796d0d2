/**
 * The broker's services as the handlers see them, and the translation of topics, brokers and
 * failures into Kafka's terms. May depend on the connection package. Instances are confined to one
 * data loop unless they say otherwise.
 */
package io.seglog.kafka.cluster;
