# B3262: members within their quotas ended a holder whose disk paused

**Fixed.** Found by independent testing of ordering and dispersal, by a model. Fifteen members each sent a holder of a 4/4/4 network 64 full batches while one sync took 2 s. It ran out of memory, and its log did not say so.

**Cause.** Quotas count batches for each lane. With four holders a piece has 256 KiB, so all quotas together allow 720 MiB, and nothing bounded what waited for the disk. The callback of each write also kept the pieces, which the write had already copied.
The message was hidden by `-XX:-DisplayVMOutput`, which was there to drop one line about the compiler's directives.

**Fix.** `UnsyncedPieces` counts the bytes that are accepted and not yet synced. Any lane may add a piece while under 32 MiB wait, and each lane has an equal share of 32 MiB more, so a flood cannot keep a quiet lane out. Other pieces are deferred, and their dispersers offer them again.
The callback keeps only headers. The flag is gone, so a node's log begins with that one line, and ends with the reason if it runs out of memory.

One limit for all lanes would have been shorter, but flooders would then decide whose pieces a slow disk takes.

**Cost.** None on a disk that keeps up. At full size and 40,000 transfers a second a holder takes about 1 MB a second, so the limit is half a minute of pieces.

**Test.** `FloodingTest.whileTheDiskPausesOnlySoManyBytesWaitForItAndAQuietLaneStillGetsIn`. The log's line has no test of its own, but the script shows it.

**Not done.** The report's lead on a disperser's parcels, which once ran out of memory with `--dispersers 1` and did not repeat, is in [the leads](../leads.md).

**A changed test.** With Java's own output shown again, orderers and holders begin their logs with its line "2 compiler directives added". `WatchingIT` now allows that line, beside Java's two other notices.
