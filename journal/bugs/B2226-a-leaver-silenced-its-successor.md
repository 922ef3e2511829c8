# B2226: a lying leaver could keep a reader from ever asking its successor again

A lead from independent testing with lying nodes, by a model. A later reading took it for harmless. The simulator showed it, and it has not been run on real processes.

## How it showed

A leaver answered with copies of another seat's piece, and its own piece after them. The fetch never asked that seat again.
If the successor's first answer was lost or empty, and the batch had no piece to spare, the fetch would never end.

## Cause

`PieceFetcher` verifies only as many pieces of an answer as a batch needs, but looked at all of them to decide that the seat had served.

## Fix

A seat has served when its piece is among the verified ones, whoever sent it.

## Test

`LyingLeaverTest` failed without the fix.
