# B29. Liars drip-fed a snapshot, and nothing was saved meanwhile

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

Eight honest executors came back from an outage, and only four liars could serve the latest seal. They served one true page just before each timeout. In the simulator the next receipt took 82 s with 25 pages, which is two hours with 2 million accounts.

## Cause

`StateSyncClient` paused the replay for the whole of a download, and gave a download up only after 15 s with no chunk at all.

## Fix

The pause has a budget of 15 s until the node has caught up, whatever the peers serve. After that the node replays and downloads at once, and drops a download that the replay has overtaken. A download also has a deadline of 60 s, after which the peers are asked for offers again. The deadline doubles each time, so a slow link still gets its snapshot.

## Cost

A download that takes over 15 s shares the processor and the link with a replay that may be wasted. One that needs over 60 s is begun again, which at worst about triples its time.

## Tests

`SlowSnapshotTest`, which is also the original case. It fails without the fix.

## Attempts to break it

Running blocks during a download caused [B136](B136-snapshot-disowns-blocks.md). By reading, liars that win every survey cost 15 s and then nothing, since the replay goes on.

One doubt was not run. On a link that the replay fills, a download of over 15 s is slowed by the replay's share. Peers can serve a height only while their undo logs reach it, so B31 needed less of a flood than before. They now [pin the height](B31-flooded-snapshot.md).
