# B680: an attestation of a block that a recovery gave up can convict an honest executor

Found by a reviewer of the documents, in what [B551](B551-given-up-blocks-in-other-layers.md) left.

## How it showed

By reading, and then in a test. An executor attests a final block, a recovery after a survey gives that block up, and it attests the one that takes its height. Whoever kept the first attestation has evidence of two roots. That breaks P77.

## Cause

Evidence is checked against genesis alone, and a recovery leaves nothing there. The executor did sign both.

## Fix

None. Honest executors forget such attestations, so it takes a party that keeps one on purpose. Demanding that both name the same block would end this, but would also acquit an executor that signs for a block that was never final.
To tell the two apart, attestations would have to name the recovery that they follow. That was not tried.

## Cost

None.

## Tests

`GivenUpAttestationTest` is expected to fail.

## Attempts to break it

There is no fix to break.
