# B401: one quick liar kept an executor from its snapshot on a slow network

Found by a reviewer who was trying to break an earlier fix.

## How it showed

In the simulator, messages took 1.5 s or 3.99 s, except those of one liar, which offered a true but old seal at once. A wiped executor took no snapshot in 120 s.

## Cause

[B306's fix](B306-no-snapshot-on-a-slow-network.md) lengthened the wait for offers only when none at all had come. The liar's offer kept it at 2 s, so no honest one arrived in time.

## Fix

The wait doubles after every survey that brings no more than f offers.

## Cost

An executor that reaches no more than f peers waits up to 10 s for offers, in place of 2. It replays meanwhile.

## Tests

`SlowNetworkTest.aQuickLiarsOldOfferDoesNotKeepItFromTheSnapshot` failed before the fix at both delays.

## Attempts to break it

By reading only: with f quick liars the wait still doubles, and any further offer is an honest one. Nothing was found.
