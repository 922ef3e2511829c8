# B680: an attestation of a block that a recovery gave up can convict an honest executor

Found by a reviewer of the documents, in what [B551](B551-given-up-blocks-in-other-layers.md) left.

## How it showed

By reading, and then in a test. An executor attests a final block, a recovery after a survey gives that block up, and it attests the one that takes its height. Whoever kept the first attestation has evidence of two roots. That breaks P77.

## Cause

Evidence is checked against genesis alone, and a recovery leaves nothing there. The executor did sign both.

## Fix

With [the echo](../echo.md), an executor attests only a confirmed block, and a recovery gives up none. So an honest executor never signs two blocks for one height.
The check of evidence is unchanged: demanding that both attestations name one block would acquit an executor that signs for a block that was never final.

## Cost

That of the echo.

## Tests

`ForkTest.aDiskWithGivenUpBlocksLeavesNothingOfThemInTheRootsTheIndexOrTheEvidence`. Its layer fails on any attestation of a block that is given up.

## Attempts to break it

None yet.
