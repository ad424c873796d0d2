# A Java group ignores added ranges after a static member restarted as classic

**Status:** open.

**Found by:** the model-run client check.

**Symptom:** After the last KIP-848 member, a static one, restarted as a classic member, 5 of 5 groups left added ranges unread for 340 s, until another member joined.
With `auto.offset.reset=latest`, they skipped 1,700 records of an added range. Without the conversion, reading began after 6 s.
Beside a member with 20 s per poll, the replacement also read ranges that this member had not yet revoked.

**Cause:** This conversion starts no rebalance. It takes the target assignments as owned, and its leader has never computed an assignment.
A dynamic Java leader is told of an added range only by a closed connection, and joins for new metadata only if it computed the last assignment.

**Proposed fix:** Start a rebalance after every conversion to the classic type. This has not been tried.

**Test:** `ConversionRebalanceTest.rebalancesForAddedRangeAfterStaticMemberRestartedAsClassic` is expected to fail.
