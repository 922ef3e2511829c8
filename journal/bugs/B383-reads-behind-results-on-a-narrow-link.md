# B383: on a narrow link, some reads behind a backlog still time out

This bug is open.

## How it showed

The ordeal `narrow_link` of `scripts/nemesis` was run again after [B325](B325-copies-of-pages-fill-a-slow-link.md) was fixed, with seed 90418, `--cuts` and four nodes in each layer.
On 2 Mbit/s, behind a backlog of 8,000 transfers, 5 of 45 reads got 503 after 30 s, where 23 had. The machine had a load of about 90 on 32 cores.

A second run was made only to time each read. All 45 were answered in it. The first 13 took at most 3.3 s, and later ones up to 18 s, in bursts.

## Cause

It is not known, since the first run kept no times. In the second, the long waits began 13 s after the link was narrowed, when the gateway's 5 s of reading feeds were long over.
That points to the backlog's results, which such a link [still carries about three times](B38-reads-behind-a-backlog.md), and not to pages.

## Fix

None was tried.

## Cost

Only answers are lost, and none is wrong.

## Tests

No test shows it. `ReadsBehindBacklogTest` passes in the simulator, also with four nodes in each layer.
