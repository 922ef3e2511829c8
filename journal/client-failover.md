# How a client gets past faulty nodes

This is the first design. Its search, its timers and its way back were replaced: see [the wait while machines fail](failover.md).

## The problem

The starting design wants batches few and fat, so all members send to the top four dispersers of one ranking. It also wants
every transfer saved within 2 s when 19 storage nodes and 4 executors fail at once, the busiest dispersers among them. And it
wants no retry storms. A client sees only that a result has not come, which may be the disperser's doing, the executor's, or
nobody's.

All figures here are **simulated time**, measured with one seed in `FailOverTest`: one real client at 200 transfers a second,
60 scripted dispersers and 13 scripted executors, where a healthy transfer takes at most 198 ms. They compare rules. They say
nothing of real speed.

## What was chosen

**Each question has its own witness.** A missing `Dispersed` points at the disperser within 300 ms, with no need for the
ledger. A missing result first widens the watch, which is cheap. Only when other executors have been asked, and a verified
seal shows a block that should have held the transfer, is the disperser left. If the censors carry all the load, the ledger
is idle and that block can take a second, so one spare copy goes out before there is proof.

**Executors race.** Whoever answers first is asked next. That needs no diagnosis, and covers dead, lagging and censoring alike.

**Fall-backs come from the lower two thirds of the ranking,** in an order that all clients share. The longest wait when the
top 19 dispersers and 4 executors fail at once:

| Failure | Next in the ranking | Spread over the lower two thirds |
|---|---|---|
| Crash | 198 ms | 198 ms |
| Pause | 6,685 ms | 496 ms |
| Says `Dispersed`, and censors | 9,916 ms | 926 ms |
| Always `Busy` | 93,446 ms | 1,656 ms |
| False complaints | 458 ms | 458 ms |

Against the real layers in the simulator (`WholeLedgerTest`, five members, 100 a second) the longest waits were 311 ms for a
crash, 508 ms for a pause and 878 ms for censors. With the leader and nine more orderers stopped as well they were 314, 793
and 1,112 ms.

**A search, because the order is public.** The left column above was meant only as a comparison, but it showed what an
adversary who knows the order can do, since each new home was tried alone, with the whole backlog and a growing timer. With 20
dispersers chosen to be the first that the client asks:

| Rule | Pause | Always `Busy` | Censors |
|---|---|---|---|
| Leave those who were outdone when a parcel went to several | 5,086 ms | 83,046 ms | 8,936 ms |
| Also send the first parcel after a move widely | 2,296 ms | 27,056 ms | 8,936 ms |
| Instead, send one transaction widely, and move to whoever disperses it | 1,596 ms | 5,256 ms | 8,936 ms |

The second failed because that parcel was usually a large one, and used up the budget for spare copies. The third was kept.
**Censors who know the order still cost many seconds.** They all say `Dispersed`, and a result does not tell which of several copies
ran. Sending different transfers to different candidates would tell; it is not built.

**Going back costs one transfer in 200.** A mere copy cannot show that a censor has mended, so one transfer goes to it alone,
after a wait that doubles from 2 s to 64 s. With 19 censors still in place, 1 of the next 2,000 transfers took over 500 ms.

**Timers follow observed latency,** as TCP's do. A liar can exploit that by slowing down gradually, so when saves take over
700 ms the client races a rival every 5 s.

**Storms are bounded three ways:** a window of unanswered bytes for each disperser, which `Busy` halves; a budget for spare
copies; and no copies while the ledger stands still. Through 20 s without ordering, the dispersers were offered under 10% more
than the load. When dispersal everywhere jumped from 40 ms to 1,500 ms, the client sent 6,376 for 4,400 in 22 s. A
sudden slowness looks like a failure until the first late answer arrives.

**Queued results are not missing results.** The first full-size benchmark gave its 45 clients one core between them, and they
resent 286,240 of 299,413 transfers and watched each 15 times. Every parcel had its own timer, capped at 5 s, so slowness fed
itself. Now only the oldest parcel scouts, and only once the results before it have stopped coming, as TCP restarts its timer
on each acknowledgement. With results arriving at 125 a second against a load of 200:

| | Keys watched, for 4,400 transfers | Transfers offered | Longest wait |
|---|---|---|---|
| A timer for each parcel | 16,313 | 5,677 | 44,116 ms |
| The oldest scouts | 4,407 | 4,400 | 12,413 ms |

The first version of this put censors back over the target (2,056 ms), because following a better executor did not count as
asking a second one. It also raised censors who know the order to 16 s, until back-off was tied to convictions since the last
save and not to each parcel's failures.

The earlier figures on this page are from before that change. Now, with the top 19 failing: crash 198 ms, pause 668,
censors 936, `Busy` 1,656, false complaints 645. With 20 that know the order: pause 2,096 ms, `Busy` 5,256, censors 7,546. The
sudden slowness costs 5,096 offers for 4,400.

## A conflict after the window

A second body under a used id gets its own refusal if it is ordered while the id's window is open. If it is not, it never has a
result, and the only receipt that can be shown is that of the body that used the id. That receipt proves that the second body
can never settle. It does not prove that the second has no refusal of its own, elsewhere, and a retry must not report another
place than the first try did.

| Rule for reporting a conflict at the other body's place | What goes wrong |
|---|---|
| One executor shows the other body's receipt | A liar hides the body's own refusal |
| A quorum of executors each show it | They may all be answering a watch of that other body, and nobody need lie ([bugs](bugs/client.md)) |
| **The receipt, and a quorum that each say `Displaced` of this very body** | |

An executor says `Displaced(key)` only when the window has closed, it holds every result of that window, none is this body's,
and another body used the id. It sends that other result too. The client needs both, in either order: the verified receipt,
under a seal later than the window's end, and `Displaced` from a quorum, of which one is honest and has looked. The first of
either makes it ask all executors. The body's own receipt, if anybody shows one, ends the matter at once.

At first `Displaced` was not signed, so files and the TypeScript client went by the receipt alone, which is the first row.
That was [a wrong answer](bugs/verifiers.md), and it is now signed as an absence is. `RivalBodiesTest` guards the second row, and
`AnswersTest.liarsCannotMoveAConflictByShowingTheOtherBodysResult` the first.

## What the client does in 0.5.0

Each transfer first takes [the shortcut](../docs/architecture.md#one-transfer). The client has one [**deadline**](../docs/bounded-wait.md#the-bound), normally 700 ms.

| The client sees | It does |
|---|---|
| A broken link to its disperser, a refusal, or no reply for 300 ms | Moves to the next shared disperser, and returns once its own works again |
| No receipt by the deadline | Asks five more executors. If the disperser has promised to keep the transfer and the whole ledger is late, it waits |
| A ledger that has gone on without the transfer, or no promise by the deadline | Disperses the transfer itself in the member's **own lane**, and avoids that disperser for 30 s |
| Two dispersers that fail in a row | Uses only its own lane for 30 s, or for less if the ledger was overloaded or the own lane is no quicker |
| An own lane that saves nothing | Gives the shortcut a **trial** every 10 s |
| A batch of its own that is a deadline old | Offers the pieces again, and sends each to a holder that asks |
| A seal past the expiry of its last copy | Disperses one more copy |
| A seal past the end of an id's window | Only asks what became of it, which holds up no other transfer |
| No new seal for 2.5 s | Cuts no batch until one comes, since it dates its batches by the seals |
| A false proof or absence | Bans that node for 10 s |

So a failed disperser or executor costs a transfer one deadline, and executors that keep hiding results can add half a second. The own lane needs the member's key, and sends three times the transfers' bytes.
Two processes of one member can use it at full pace, and n processes each cut a batch about every n ticks.

The client limits the transfers in flight to two seconds of the member's reservation, plus as many as were saved during the last
deadline, and never to more than a block's weight. [Overload](../docs/bounded-wait.md#overload) narrows that. The rest wait in the client until their timeouts. That queue has no limit, so the application
must bound how many transfers it submits at once.
