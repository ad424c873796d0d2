# Real power losses on release 0.4

## The question that one machine cannot answer

The link, the log format and the bulk files are new. Does an acknowledged record or a committed transaction survive when a real kernel loses its unsynced writes? A kill on one machine keeps the page cache, and
the simulator's disk is our own model of ext4. A follower's loss followed by its leader's, with brokers left to take over, needs six hosts that lose power separately. Two cores each suffice, and eight for the clients.
