/**
 * InitProducerId and the APIs of transactions, apart from Produce and TxnOffsetCommit. May depend
 * on the connection, cluster and gateway packages. Handlers run on the loop of their connection,
 * and call the coordinator on the control loop.
 */
package io.seglog.kafka.transaction;
