# B3160: filing fell behind for good on a crowded machine

**Fixed** before any release. Found by an independent run of 4/4/4 at 15,000 a second for 30 minutes, with volumes of 512 blocks, on cores that other work kept busy. Nothing was lost.

The archivers filed 6 of 19 volumes. Only what they have filed is pruned, so the other executors grew to 2.7 GB. By reading, the cause is that filing rested nine times as long as it worked while the machine was crowded, whatever its backlog.

Filing now stops yielding while more than three closed volumes wait. It then takes half of one background thread, as in 0.4.0. The files of ids and of key logs are not numbered by volume, and still yield.

`BackgroundPaceTest.filingYieldsToACrowdOnlyWhileItKeepsUp` fails without that. In it a file of a backlog took 27 simulated ms, against 615. **The long run was not repeated.**
