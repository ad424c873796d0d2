# Running producers failed when all certificates expired together

**Status:** fixed.

**Found by:** the model-run check of the fix "Hand over the ranges of a broker that accepts no connections", which caused it.

**Symptom:** About 5 s after the expiry, two of six running producers began to fail each record with `AUTHENTICATION_FAILED`.

**Cause:** Brokers probe their listeners up to 10 s apart. The first one still saw usable peers, and moved its ranges to leaders to which its clients had no connection.

**Fix:** An unconnectable broker refuses segments only after 15 s.

**Cost:** A single unconnectable broker hands over 15 s later. Certificates that expire more than 5 s apart can still cause a handover, and any other leader move after the expiry fails producers too.

**Test:** `UnconnectableBrokerTest.keepsRangesIfAllBrokersBecomeUnconnectableAtOnce` failed without the fix.
