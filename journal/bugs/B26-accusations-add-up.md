# B26. Accusations of void batches added up

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

Five of 13 executors lied one after another, and never two at once. Every lane was then suspended for ten minutes, and a transfer expired while no node was faulty.
By reading, an executor that ran an old void batch could also add its word against a lane that had long been mended.

## Cause

`Voided` named only a lane, and had no proof. A holder counted each report for ten minutes from its arrival, and suspended the lane on five.

## Fix

`Voided` names a batch by its signed header, and a holder believes nothing of it. `VoidBatchReports` asks the reporter for the pieces, checks the evidence,
and only then suspends the lane. The suspension runs from the batch's cut time and ends by block time (`Suspension`), so an old batch suspends nothing.

Once a second a holder asks about each reported lane, and it asks each executor for one proof at most. One that gives no true proof is left alone for 5 s.
Each executor has its own place for each lane, and reporters are asked in turn, so a liar delays a true report by a round and cannot displace it.
An executor keeps one proof for each lane, and gives it to each holder once.

## Cost

The format of `Voided` changed. A lane is suspended about a second later than before, and up to four more beside four liars. Each suspension costs each holder
up to 512 KiB from an executor, and one check of a batch. Liars can cost a holder one such check a second each, and only with true proofs.
An executor keeps up to 512 KiB for each lane that has cut a void batch in the last ten minutes. A holder still forgets a suspension when it restarts.

## Tests

`SuccessiveAccusersTest` failed before the fix. `SuspensionTest` covers false proofs, old and future batches, and the bound on the work.
`BatchChecksTest.executorGivesEachHolderTheProofOfAVoidBatchOnce` covers the executor. `SuccessiveAttacksTest` runs three attacks on one simulated network.
The searched attacks were not run again one after another on real processes.

## Attempts to break it

These were only read, and none worked.

- **Framing a lane.** A proof needs the lane's signature, and distinct pieces of the right length at their own places under its root. An honest disperser signs only what it has checked.
- **Shielding a lane.** Only a storage node can use up its own turn at a proof. The proof of an old batch does not keep out that of one which is more than a lifetime newer.
- **Making work.** A faulty lane and a faulty executor together can have about 22 true proofs checked, and then one in each lifetime. A false one costs its sender 5 s.
