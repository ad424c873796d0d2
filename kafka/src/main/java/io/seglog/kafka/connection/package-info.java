/**
 * Decodes Kafka requests, dispatches them to handlers, and sends the responses in request order.
 * Depends on no other package of the adapter. Confined to the loop of the connection.
 */
package io.seglog.kafka.connection;
