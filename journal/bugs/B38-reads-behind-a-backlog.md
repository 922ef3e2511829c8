# B38: a backlog's results were fetched many times over, and reads timed out behind them

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

In the simulator every node was honest, and one member had a link of 2 Mbit/s and 8,000 transfers waiting. In two minutes it watched 360,301 keys
to have 15,358 transfers saved, and 39 of its reads timed out after 30 s.

## Cause

Once any transfer of a late parcel was known to have run, the whole parcel was watched at five more executors at every deadline, whether or not they
had sent what they already owed. So all thirteen links filled with the same results, and a read waited behind them wherever it was asked.

## Fix

Every repeated watch of a parcel goes through `RepeatedWatches`, which asks an executor about more only as it answers. `OwedResults` keeps a window for each
executor, which grows with prompt answers and shrinks with late ones, so a liar changes only its own. While room is short, the parts that have been
asked about least go first, and the executors share the backlog. The first quorum is still asked at once about as much as the member's reservation
holds, unless an executor is 5 s behind, since the bound on the wait rests on that. An executor also serves waiting reads before results.

Freeing a window whenever its executor sent a seal with no results was tried. Watches of transfers that had not yet run then piled up at all thirteen, and the longest read took 25 s.

| The member's link | Keys watched for each transfer saved | Results received for each | Longest read |
|---|---|---|---|
| 10 Mbit/s, before | 26 | 8 | 22.5 s |
| 10 Mbit/s, after | 4.9 | 3.6 | 6.5 s |
| 2 Mbit/s, before | 23 | 3.4 | over 30 s |
| 2 Mbit/s, after | 5.7 | 3.0 | 16 s |

At 2 Mbit/s most reads now take 4 to 7 s, and the simulated link's own queue holds 6 s in each direction. 19,714 transfers are saved.

## Cost

Hidden results beyond a member's reservation take some more round trips. Transfers that are watched again and then do not run keep their place in an executor's window for up to
10 s, and once the oldest is 5 s late, other hidden results may wait behind them there. A slow link still carries each result about three times.

The watches of transactions that others sent, in `TransactionWatcher`, have windows of their own since [B281](B281-watched-backlog.md).

## Tests

`ReadsBehindBacklogTest` is the original case. `HiddenBacklogTest` has 8,000 transfers hidden by four executors, and as many behind a slow link, where 58,000 keys are watched, and 793,000 without the windows.

## Attempts to break it

Watches of others' transactions did fill a slow link: see [B281](B281-watched-backlog.md).

A parcel of 1,000 was left partly run through stalls of 3 to 25 s, so that it was watched again everywhere, and then four executors hid all new results. The longest wait was 816 ms, as without
a stall. Transfers that stay unrun while later ones run were not tried, so that cost stands as written.
