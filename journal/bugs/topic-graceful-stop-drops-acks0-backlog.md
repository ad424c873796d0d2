# A graceful stop discards the unread `acks=0` backlog

**Status:** fixed

**Found by:** The model-run topic check.

**Symptom:** After SIGTERM, 9,022 to 110,000 of 150,000 flushed records were lost.

**Cause:** The drain of Kafka connections ended after 2 s even while it made progress, and write quotas kept delaying it.

**Fix:** `ProducerDrain` lifts the write quota, and waits until no batch with `acks=0` has arrived or been pending for 2 s. It also waits for the retries of all loops. With
TLS, the last request was still lost: OpenSSL answers the end of the stream with an alert, and the engine discarded the records that it had decrypted in the same call.
Accepted connections now decrypt one record per call.

**Failed attempts:** Sending `close_notify` was rejected: a client that has already closed would answer it with a reset, and drop its unsent bytes.

**Cost:** A producer that ignores the end of the stream, or whose range is unavailable, delays a stop by up to 40 s. The broker then logs a warning and exits.

**Test:** `KafkaForwardingTest.storesBacklogWithoutAcknowledgementsAtGracefulStop` stored 1,307 of 2,001 records without the fix. `KafkaBacklogTest` covers TLS and the quota,
and failed without the change of the engine. The original reproduction passes with and without a quota.
