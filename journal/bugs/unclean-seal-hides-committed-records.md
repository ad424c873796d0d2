# An unclean seal that lost a commit marker hid the committed records

**Status:** fixed

**Found by:** the model-run check of transactions in ranges.

**Symptom:** `read_committed` got none of the transaction's surviving records in that range, while other ranges showed theirs.

**Cause:** A replay that met the producer's next transaction without a marker guessed an abort. Asking the register had been rejected while a version 1 batch named no number, and was not reconsidered once it did.

**Fix:** The table remembers its guesses. The unclean seal, and the scan of an unlisted interval, ask the register and drop those of committed transactions.

**Cost:** Both fail retryably while that register is unavailable. A scan's result is not stored, so its records are hidden again once the id has expired and is deleted.

**Tests:** `TransactionDamageTest.showsCommitThatLosesItsMarker`. `hidesOpenVersion1TransactionThatLosesItsFirstBatch` had required the wrong answer.
