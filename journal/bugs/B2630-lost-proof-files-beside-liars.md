# B2630: lost proof files can still strand a volume beside liars

**Open.** It is what the fix of [B2560](B2560-damaged-proof-files-strand-a-volume.md) leaves. Found in the simulator, by a model. It needs the same part of a proof file lost on nearly every holder, which is beyond the fault limits, and one of two lies as well.

**It has ended in a ledger whose charter prunes,** however long that keeps history. Its [manifests](../manifests.md) mend every proof file beside 20 liars and a wrongly coded batch, as `ManifestsTest` shows.
A wrongly coded batch is then stranded only if its pieces are lost from both the proof files and the manifests. The rest of this page is about other ledgers.

**A wrongly coded batch.** No choice of its pieces decodes to its root, so its paths follow only from all n pieces. A holder that never had its piece, or has lost its pack, cannot rebuild it.
Then nothing that is left shows the batch void, and no fix is possible in this format. The volume's other batches are not mended either, since its files are written whole.

**Many holders that send false pieces.** Without paths, a false piece shows only as a failed try, and each try draws k pieces at random. These are single simulated runs, with every proof file of one volume deleted and the liars spread evenly over the seats.

| Holders | Liars | Mended after |
|---|---|---|
| 4 | 1 | 2.6 s |
| 15 | 4 | 10 s |
| 60 | 0; 3; 8 | 3.0 s; 4.4 s; 102 s |
| 60 | 12; 19 | not in 120 s |

The tries go on, so stopping the liars and restarting the other holders should end it. That was not tried. A decoder that locates errors would bear 20 of 60. It was not written.

**Wrong guess.** Nineteen liars first cost under a second. They had neighbouring seats, and a holder asks its own neighbours first.

**Test.** `LostProofsOfBadCodingTest` shows the first case, and is expected to fail.
