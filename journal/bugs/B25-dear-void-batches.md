# B25. A void batch cost 270 times its weight

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

One member stored 64 full batches on a network of 12 processes. Each declared 1,024 units of work and held 5,088 signatures, all of which needed the cofactor, and the last was false.
Each cost an executor 2,407 ms, where a sound one cost 8.8 ms, and an honest member waited for over 100 s. A second lane that began meanwhile was never suspended.

## Cause

1. The signatures were checked before the work was compared with the header's.
2. A failed joint check was repeated one signature at a time.
3. Each of those ran both libraries.
4. The executor checked the batch again, to verify its own evidence.
5. An executor reported a void batch only at the tip, and the attack kept it from there.

## Fix

The work is compared first. `ClaimBisection` halves a failed joint check down to a few claims, and the library rejects one of those, so a refusal is still always the library's.
Both lie under every check of a batch: at executors, in replays, in `audit`, and for evidence. `Verifier.batchOrEvidence` returns the evidence from the one check.
An executor reports every void batch whose suspension has not ended by the time of the chain's tip, however far behind it is itself.

## Cost

Nothing for a sound batch. With its work truly declared, the same void batch now takes 11.4 ms, and a sound one 5.9 ms.

A process that checks signatures one by one, because it lacks wide vectors or has not warmed up yet, still runs both libraries for a signature that needs the cofactor.
There a batch of them, void or not, costs [two to three times](../signature-rule.md) as much as an ordinary one.

## Tests

`CostOfVoidBatchTest` covers causes 1 and 4, `ClaimBisectionTest` 2 and 3, and `BatchChecksTest.executorThatIsFarBehindReportsARecentVoidBatchAndNoOldOne` 5.

The first attack was run again on 12 processes, and then once with the work truly declared. In both the honest member waited 0.6 s at most, and the lane was suspended within 6 s,
of which the batches were dated 4 s ahead. The attack with a second lane was not run again.

## Attempts to break it

By reading only, the verdict cannot have changed. A list is still accepted only by the joint check of all its claims or by the library's check of each, and is refused only when the library refuses one.
Comparing the work first changes which fault is named, and no fault is part of a block's results.
