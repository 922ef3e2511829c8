# B31. One member's flood kept a snapshot from ever arriving

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

One member froze and thawed its accounts with eight keys, within the ledger's capacity. A wiped executor, whose link needed 13 s for the register, gave up three downloads in 90 s and adopted none.

## Cause

A peer could serve a height only while its undo log reached back to it. The log is bounded by bytes that members choose, and the flood cut it to 10 s.

## Fix

A request for a page pins its height for that peer, until a minute after the last request (`PinnedHeights`). In the background the pin copies the undo records to disk, by page, before the log drops them.
Only the first overwriting of each byte is kept (`UndoFilter`), so a pin takes about one copy of the register however long it lives, and reading a page costs about a page.
No message changed, and the downloading side is as it was.

## Cost

The standard heap grows by 211 MiB. Each of the twelve peers can hold a pin. Four liars that keep changing theirs can make an executor write four times what its undo log takes in, one write at a time.
A member that rewrites every leaf in small steps can about double a pin's size. An undo patch now begins at a multiple of 16 bytes, so it is up to 15 bytes longer.

Execution never waits for a pin. So a disk that falls behind by the whole log loses the pin, and the download goes on from other peers or begins again. A peer that restarts has no pins.

## Tests

`FloodedSnapshotTest`, which is also the original case, fails without the fix. `PinnedHeightsTest` compares two peers' pages with the true ones over 17,000 blocks, bounds the disk that they take, and shows that it is given back.

## Attempts to break it

- **A thin link.** With twelve peers sharing 3 MB/s, a snapshot arrived. At 1 MB/s and below none did, which is [B295](B295-thin-link.md). The cause is older than the pins.
- **A wrong page, or a pin that outlives a restart or a snapshot.** None was found by reading. A replaced ledger releases its pins, a start deletes them, and the learner checks each page against the seal.
- **Liars that keep changing their pins on a slow disk** were simulated later, under a flood of 7 MB/s of undo records. Pins took turns, so an honest one had at least every fifth write. Beside four liars it lasted the whole minute on a disk of 36 MB/s.
  On one of 10 MB/s it lasted the minute alone, but only 52 s beside them. So the flood above, of 20 MB/s, needed a disk of 100 MB/s. That is [B460](B460-liars-starve-a-pin.md).
