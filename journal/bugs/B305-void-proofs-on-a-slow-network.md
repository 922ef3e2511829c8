# B305: proofs of void batches were lost on a slow network

Found by a reviewer who was trying to break an earlier fix.

## How it showed

With messages of 3.99 s, an executor reported void batches in two lanes, and answered each request for a proof. The holder did not suspend both.

## Cause

A holder has one open request for each executor, and replaced it after 5 s, which is before the answer can have come. The answer was then ignored, and an executor gives each proof only once.

## Fix

The request stands for 10 s, which outlasts two messages of four seconds.

## Cost

An executor that fails to give one proof is passed over for 10 s in place of 5. The others are still asked, one each second.

## Tests

`SuspensionTest.proofsCountWhenTheRequestAndTheAnswerTakeFourSecondsEach` failed before the fix.

## Attempts to break it

Only by reading, which found nothing. A liar's silence holds only its own request.
