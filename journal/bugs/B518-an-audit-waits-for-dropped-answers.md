# B518: `audit` failed on a healthy ledger of full batches

Found by a tester of the core, on real processes.

## How it showed

After 96,000 transfers with long references, `audit` ended with 3 in six tries of seven: it had waited 30 s for batches. All nodes were up. That broke P78, and failed a run of `scripts/nemesis`.

## Cause

A holder checked for room on the link when a request came, and not when it sent the piece that it had read from its disk. Answers beyond 4 MB were dropped. Since [B380](B380-copies-fill-an-audits-link.md) an audit
waits up to a minute before it asks again, if most holders seem slow.

## Fix

If the link has no room when a member's request has its turn, or when its piece has been read, the request waits for room. After 2 s it is refused, and the audit asks again.
A first fix refused at once, which `HoldingTest` showed to starve a reader whose link was full only for a moment. Nodes ask again within 2 s anyway, and are served as before.

## Cost

In the tester's script three audits passed with nothing dropped, in 9 to 17 s on a busy machine. One that had the luck to lose no answer took 5 s before.

## Tests

`ServingTotalTest.aMemberThatAsksForMoreThanItsLinkQueuesHasEveryRequestAnsweredOrRefused`, which failed without the fix.

## Attempts to break it

On real processes, a tester then tried slow links, three audits at once and a killed holder. Nothing was dropped, but the tester found [B567](B567-an-audit-gives-up-while-pieces-come.md).
