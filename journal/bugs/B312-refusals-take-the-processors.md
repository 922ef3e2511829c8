# B312: refusals took the processors, and `/ready` missed its five seconds

Found by a reviewer who was trying to break an earlier fix.

## How it showed

With [B261](B261-large-trees-stall-the-probe.md) fixed, `scripts/gateway-crowd --only 'large trees'` still had `/ready` take 5.8 s, on a machine that left the gateway about one core. There was no full collection.
Beside a silent route, 12 of the modest caller's 100 payments got 429, and the rest took 6 s. In a second run the probes were in time, and 2 payments got 429.

## Cause

A request that was over its share was refused at once, and its caller asked again at once. Each round cost a look at the token, a line in the log, and often a new connection or several reads of the ledger.
The flooders got up to 2,200 refusals a second, and the probe and the payments queued behind them.

## Fix

`RefusalPause` holds back a `busy` for a second, after the request has given back its place and its memory. So each connection is refused at most once a second.

## Cost

A `busy` comes a second later. At most 2,048 requests pause at a time, so a flood on more connections than that, or one that does not wait for its answers, is refused as fast as before.

## Tests

`GatewaySharingTest.aCallerThatIsOverItsShareCannotBeRefusedAsFastAsItAsks` fails without the pause. `scripts/gateway-crowd` has [the floods](../gateway-access.md#measured).

## Attempts to break it

Only `busy` is held back, so other cheap answers were tried in `scripts/gateway-crowd`. A token got 29,500 times 400 on 1,000 connections, and pipelined large files on 2,000. `/ready` took at most 0.4 s.
Answers that need no token were the way round, which is [B326](B326-ready-is-late-beside-strangers.md).
