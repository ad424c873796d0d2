/**
 * Decides transactions in the registers of their transactional ids, and tells the participants; see
 * docs/internals/formats/transactions.md. May depend on the metadata module and those below it.
 * Confined to the control loop, except for {@link io.seglog.transactions.LoopResolver}.
 */
package io.seglog.transactions;
