# B47. A peer that did not read kept each replaced ledger in memory

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A peer asked for a chunk and left its link full. After three snapshots, all three replaced ledgers were still reachable.

## Cause

`StateSyncServer.close` did not stop its `ChunkPartSender`, whose timer refers to the server and so to the ledger.

## Fix

Closing drops the unsent parts, and those of any answer that is finished later, so the timer ends.

## Cost

None. An honest peer asks again.

## Tests

`ReplacedLedgerTest`, which is also the original case. It fails without the fix.

## Attempts to break it

By reading only, and none succeeded. A closed background replay also leaves no timer that would keep its ledger.
