# B3263: a hung volume of tokens hung the whole gateway

Fixed. [B2705](B2705-work-waited-for-a-log.md) had left it as a limit, and independent testing by a model showed it on real processes. It broke P20 and P65.

## How it showed

While opening a token's file hung, a read with `wait=2` got no answer in 20 s. After a few more requests, even with made-up tokens, `/ready` and the operator got none either.

## Cause

A request read its token's file on its own virtual thread, which keeps its carrier while it hangs. There are only as many carriers as cores.

## Fix

`TimedFiles` makes a request's reads on real threads, and the request waits for its `wait`, or 2 s at least. It then gets 503 `unanswered`. Requests that wait for one file share a read that begins after them all, so a revocation still holds at once.
`/ready` is 503 once a read has waited for 5 s. The keeper of revocations reads every token each second, so that needs no traffic.

The same bound is on every other read: the routes, a route's token, the folder of keys, `ibans.csv`, the genesis file, the disk's free space, and the cache of payment keys when its memory lacks the answer. The keeper and the probe of signing have real threads.

Caching the tokens lost, because a revocation in the folder must hold at once. More carriers only put the hang off.

## Cost

Each such read now passes to another thread and back. The effect on the gateway's highest rate was not measured.
Java still loads its classes and the console's files on a request's thread, from the release's own folder.

## Test

`HungFilesTest`, which puts named pipes in the place of a token's file and of `ibans.csv`. No test makes the other files hang.
