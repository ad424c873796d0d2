package io.seglog.transactions;

import io.seglog.protocol.message.PendingOffsets;

/**
 * The register's answer to a TxnOffsetCommit.
 *
 * @param isAdmitted false if the client must repeat the request on the same connection
 * @param transaction the open transaction and the connection's number, without any offset
 */
public record OffsetAdmission(boolean isAdmitted, PendingOffsets transaction) {
  public NumberCheck toNumberCheck() {
    return new NumberCheck(isAdmitted, transaction.getConnectionNumber());
  }
}
