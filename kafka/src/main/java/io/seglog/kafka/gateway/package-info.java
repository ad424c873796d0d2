/**
 * Lets one broker serve every range to a Kafka client: selects that gateway, finds the leaders, and
 * reads from them. Depends on no other package of this module, and on no Kafka class. Each instance
 * is confined to one data loop, except for {@link io.seglog.kafka.gateway.GatewaySelector}.
 */
package io.seglog.kafka.gateway;
