# Crash and damage testing of the segment store

## Distinguishing a torn write from damage

Recovery must discard an unsynced tail, but never truncate synced data. With one write in flight, any later frame proves
that a frame was synced. That rules out overlapping log writes, which the disk does not need: one writer per store reaches 1.9 GB/s with 6 stores.

An unreadable frame header could hide a segment's creation, and the store would then report the segment as absent.
Refusing to start after any such damage would turn one flipped bit into the repair of a whole broker. A second header in the
same frame usually shares its 4 KiB block. So each frame repeats the previous frame's events, at 41 B each, and only
two consecutive unreadable headers prevent a start.

## Method

`StoreModelTest` runs random operations against a model, and kills the process or cuts the power before a random
disk operation, also during recovery. It injects I/O errors and a full disk, and ends with one flipped bit. After each
restart the store must equal the model at some write no earlier than the last durable one. A seed takes about 20 ms, and 5,000 pass.
Jazzer ran the frame, index and catalog parsers for 2.0 million inputs without a finding.

## Defects found

| Found by | Defect | Fix |
|---|---|---|
| The full-disk test | Consecutive cleaner passes wrote pack files before any source was deleted, and used up the reserve | Reclaim after each pass; with little space, one pass per tick (beffc5f) |
| 1 of 2,000 model seeds | An I/O error while publishing a pack file left it on disk but unused. A later pass wrote extents that partly overlapped its own, and recovery reported intact data as damaged. | Such an error stops the store (f4d25fe) |
| Reading the code | A crash while rebuilding an index could leave an intact extent list with torn chunk tables | Write index files atomically (260b583) |

The third was the first guess at the second. The seed passed after that fix, but only because the extra rename moved every
later fault. A trace of the original commit showed no index rebuild, and then the overlapping extents. A seed that
passes after a change proves nothing, so the second defect has a scripted test, `stopsIfErrorLeavesUnusedPackFile`.
