# B567: `audit` gave up on a slow link while pieces were still coming

Found by a tester of the fix of [B518](B518-an-audit-waits-for-dropped-answers.md), on real processes.

## How it showed

On a link of 10 or 14 Mbit/s, an audit of 96,000 long transfers ended with 3, having waited 30 s for a block. Nothing was dropped, and the link was busy. That broke P78.

## Cause

An audit asks for 48 MB ahead, and the next block's pieces have no priority. Only a whole block counted as progress.
Also, when refusals had taken long to arrive, the audit waited up to a minute before it asked again, although no answer was on its way.

## Fix

Any batch that arrives counts as progress too. A fetch that awaits nobody asks again within 2 s. With only the first rule the tester's script still failed, and with both it passed at 10 Mbit/s, in 86 s.

## Cost

An audit whose next batch is lost gives up later, once those that it asked for ahead have come.

## Tests

`PatientFetchTest` failed without the second rule. `ReplayOnASlowLinkTest` now also bounds the time for which the replay reports no batch. It fails if no batch is counted. The use of that figure by `Audit` is shown only by the tester's script, which at 10 Mbit/s ended with 3 without it, and with 0 with it.
