# B3120: batches that nobody waited for kept a member's own lane from ever saving again

**Fixed** for a member with one or two processes. Found in the simulator, from a guess about a long wait on real processes that had another cause. No answer was wrong.

## How it showed

At 4/4/4 one holder abstained, and a member's disperser took nothing. The member had two processes, whose callers gave up after 1 s. Another holder was out of its reach for 13 s.
Nothing was saved in the 150 s after that link was back.

## Cause

A holder keeps 64 unordered batches of a lane, each for 30 s. While liars abstain, a batch needs every honest holder.
A client slows its lane as batches pile up, but it forgot a batch once no caller waited for it. That happens when the caller gives up, or when a disperser saves the transfer as a last resort.
So after 13 s without one holder, the others were full of batches that would never be certified. That holder then filled up with batches that the others refused, and they took turns for ever.

## Fix

The lane's pace also counts the batches that were cut since it last saved something, for a batch's lifetime. A process then cuts about 22 in that time.

## Cost

After its lane has saved nothing for a long time, a process cuts only about every 1.3 s, until one batch is saved. Three or more processes can still cut over 64 together, and that was not tested.

## Tests

`AbandonedBatchesTest` fails without the fix. Nobody else has tried to break it.
