# Acknowledgements only for those who need them

## The problem

Every holder sent every acknowledgement to all 31 orderers: 1,860 to 2,800 of a tick's 7,000 messages, and 23 MB/s whatever the load. Only the leader puts them in a block.
Voters used them for three things: to know that a block is due, to learn the holders' pace, and to bill lanes when room in the certificate is scarce.

## The design

An orderer asks the holders to defer its acknowledgements while the ledger is calm, and calls that off four views before its turn. Calm means eleven notarized blocks in a row with batches,
each under a third of the largest certificate, no late proposal, and no batch that has waited for a receipt deadline. Anything else brings back the old behaviour. [Two of these conditions were later eased](backlogged-lanes.md).

- A deferring voter needs no acknowledgement to time the leader, since an honest one always follows a block with batches promptly. It allows a tick and a half.
- A holder tells everybody when its pace changes, and still resends overdue acknowledgements to all.
- When an orderer calls it off, a holder sends what it has kept back and is still of use. So a leader that censors hides nothing from later ones.

| Option | Verdict |
|---|---|
| Orderers subscribe for a short lease | Rejected on paper. A lost request leaves a leader with nothing, and one junk batch keeps acknowledgements outstanding for 30 s, which each new subscriber is then sent again |
| Holders work out the next leaders | Rejected on paper. They follow the chain up to 500 ms late |
| Holders send to far orderers in bundles | Rejected on paper. It saves wake-ups, but no bytes and no parsing |
| **Orderers opt out** | Built. Each acknowledgement reaches each orderer at most once, as before, and a lost request only costs messages or lapses |

## What it gains

These are single simulated runs of 15 s at 31/60/13, which include the first second, before any deferral. The cores are the simulator's estimates.

| Load | Acknowledgements received, MB/s | Ordering's cores | Storage's | Median wait, ms |
|---|---|---|---|---|
| 15,000 a second, short links | 23.3 to **6.1** | 4.9 to 4.2 | 5.4 to 5.0 | 105 to 104 |
| The same, 40 ms links | 23.3 to **7.1** | 4.9 to 4.3 | 5.4 to 5.0 | 276 to 276 |
| 100 a second, short links | 19.7 to **6.6** | 5.3 to 4.5 | 5.0 to 4.5 | 124 to 122 |

Without that first second, about 5 MB/s are left, where the aim is 4. Five orderers listen at any time, and each is also sent about three acknowledgements whose batches a holder does not yet know to be ordered.

## What it costs

The bound on the wait grows by 150 ms, once in a run of faulty leaders. Liars can bring back the old cost at will, and so do 45 own lanes, whose certificates are large. So this makes the calm ledger cheaper, and does nothing for an overloaded one.

Each attack below began after three calm seconds, with `--load 15000 --links 40:500 --sites 3 --loss 0.1 --weight 8`. They ran before voters learnt to end the calm at a late block's due time, and not at its notarization.

| Longest wait, ms | Seeds | Without | With |
|---|---|---|---|
| Ten slow leaders in a row | 1 to 4, and 7 | 1,458; 975; 1,026; 1,413; 1,569 | 1,542; 1,667; 913; 1,012; 1,835 |
| `pause` | 1 to 4, and 7 | 1,728; 1,377; 1,682; 1,730; 1,582 | 1,641; 1,747; 1,376; 1,626; 1,934 |
| Ten censoring leaders; ten paused ones | 7 | 829; 891 | 822; 702 |
| `ten-leaders-in-a-row` | 7 | 1,319 | 1,351 |
| `flood-and-stall` | 7 | 2,316 | 2,243 |
| `flood-and-censor` | 7 | 1,352 | 1,382 |
| `hidden-blocks` | 7 | 2,441 | 2,479 |
| `padded-acknowledgements` | 7 | 1,454 | 1,378 |
| `withhold-and-dawdle` | 7 | 1,787 | 2,298 |

**A wrong guess:** seed 7 alone suggested a cost of 300 to 500 ms. Over five seeds the means differ by 105 and 45 ms, which is far less than the runs differ among themselves.

## What is left

An acknowledgement that was kept back could say for how long. Voters would then time the leader exactly as before, the bound would not grow, and two views' notice would be enough.

## Naming what is ordered

A request for acknowledgements now names the batches of the last seven final blocks, by eight bytes of each id. A holder then skips the acknowledgements that it only thought to be of use.
In single simulated runs of 8 s at 15,000 a second, all orderers together received 3.7 MB/s on short links, where they had 5.0. On 40 ms links it was 4.4 against 7.1. These count the layouts' bytes, without framing or TLS.
The bound is unchanged, since only final batches are named. Three views' notice in place of four would save a fifth more, and was not tried.
