# B306: an executor never took a snapshot once messages took over a second

Found by a reviewer who was trying to break an earlier fix.

## How it showed

With messages of 1.5 s or 3.99 s, a wiped executor replayed all 1,200 blocks of the chain and took no snapshot. On an old ledger it would count among the faults for hours.

## Cause

A survey of the peers' offers ended after 2 s, and the next one cancelled its requests. So no offer ever arrived in time.

## Fix

The wait doubles after each survey that brings no offer, up to 10 s, and is reset once the executor has caught up.

## Cost

An executor whose peers were all unreachable may take up to 10 s, in place of 2, to ask them again. It replays meanwhile.

## Tests

`SlowNetworkTest.aWipedExecutorTakesASnapshot` failed before the fix, at 1.5 s and at 3.99 s. It passes at both. Its register is small, so a download of many chunks on such a network was not tried.

## Attempts to break it

One quick liar undid the fix: see [B401](B401-quick-old-offer.md).
