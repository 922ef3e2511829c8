# B287. An executor with a slow clock was `ready` only now and then

Found by a reviewer who was trying to break an earlier fix.

## How it showed

An executor whose clock was an hour slow kept up with its peers, but said `catching-up` for a moment at every block.

## Cause

Since [B64's fix](B64-fast-clocks-end-holds.md), each block waits there until a quorum has run it, and the status showed every such wait.

## Fix

The status shows a wait only once it has lasted for 8 s, which is longer than the peers' word can take.

## Cost

Executors say 8 s later that the orderers' clocks are fast.

## Tests

`FastClocksTest.anExecutorWhoseOwnClockIsSlowStaysReady` failed before the fix.

## Attempts to break it

Only by reading, which found nothing. The wait affects only the status, and no block runs sooner for it.
