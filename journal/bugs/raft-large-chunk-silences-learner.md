# A snapshot chunk silences a slow learner, and the transfer restarts

**Status:** fixed for snapshots of ordinary size. One of 128 MiB still has chunks of 1 MiB.

**Found by:** `DatacenterReturnTest`, at some seeds.

**Symptom:** One broker was silent for 1.6 of every 2 s during a whole outage and after it. Its ranges failed over, and appends took up to 2.7 s.

**Cause:** A chunk of 1 MiB costs a simulated broker with a tenth of a core 1.6 s. The leader drops a transfer after 1.2 s of silence, so it probably sent the same chunk each time.
The simulator overstates the cost of large frames, and no real broker has shown this.

**Fix:** A chunk is a 128th of the snapshot, from 64 KiB to 1 MiB. Readers accept any size.

**Cost:** A transfer has up to 128 round trips, or one per MiB.

**Test:** `DatacenterReturnTest` failed with 2.7 s at its default seed.
