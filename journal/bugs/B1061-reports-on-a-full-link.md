# B1061: a member with a full link kept to the shortcut, and its reads timed out

Found by `ReadsBehindBacklogTest`, in which 4 to 9 of 120 reads timed out on a link of 2 Mbit/s. No release had it.

## Cause

[The disperser's reports](../late-ledger.md) kept the member on the shortcut, although its own link, and not the ledger, made its receipts late. The test passed with the reports ignored.
Presumably the shortcut took transfers faster than the link brought their results, where the own lane's threefold upload holds them back.

## Fix

A client ignores reports for four deadlines after a probe has found its link full. Ignoring them once seals lag by four deadlines changed nothing.

## Cost

A client or a quorum of executors that stalls for 200 ms while a probe is out also sets reports aside. That was not measured on real nodes.
