# B942: a gateway that missed the replacement of all executors never paid again

Fixed, and never released. Found by reading, and shown on real processes. It broke P18 and P94. No answer was wrong.

## How it showed

A gateway was paused during `amend --replace execution:0-3,ordering:0-3`. Afterwards it answered retries of paid keys, but all 16 callers got 503 for a new payment until they gave up after a minute.

## Cause

Each client of a process kept its own directory. The gateway reads payers' keys with a second client, which dials only executors, and none that it knew was left.
The clients that fetch pieces and blocks also dial one layer each.

## Fix

A member's clients in one `ClientRuntime` pass later epochs to each other.

## Tests

`AllReplacedIT`, whose second client can reach no node by itself. No committed test pauses a gateway.
