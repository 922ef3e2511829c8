# A late ledger and the member's disperser

## The problem

One late receipt sent a member to its own lane, and each further one kept it there, whoever had caused them. So lagging executors, or one executor's pause, moved every member to 45 lanes
that cost more than nine. On real 4/4/4 under overload 92% of the transfers went that way. [The first attempt](no-cliff.md) found no way for a client to tell in time who was at fault.

## The options

The bound on the wait needs a *copy* of each late parcel. It does not need the member to *leave*. Those are now two decisions.

| Evidence that the disperser is blameless | Verdict |
|---|---|
| It proves that the parcel is in an ordered batch | The root is over the pieces, so the proof is the whole batch. The batch could still be void. Rejected on paper |
| Five executors say that each transfer is in their queue | It is sound, but costs five watches a transfer just when executors are behind. Rejected on paper |
| The deadline runs on the seals' clock | A member that really lacks room learns so only after the lag, and then pays the lag again: about 2.1 s for a light member. Rejected on paper |
| **The disperser says so, and the receipts show later whether that was true** | Built. An honest disperser makes nobody wait longer than before |

The disperser follows the chain anyway, and sends each client one `Ordered` for each block that completes parcels of that client.

| At the deadline | Copy | Leave |
|---|---|---|
| No report, or [a full link](bugs/B1061-reports-on-a-full-link.md) | yes | yes, until the disperser has reported the last parcel that it was given, and for at least 1.4 s |
| Reported | yes | no |
| Reported, and five executors' seals lagged by over 3D/4 within 8 s | no, until the seals pass the reported height | no |
| Reported, and no executor has had a new seal for a deadline | yes | until the next seal |
| A receipt contradicts a report | | for 30 s, and reports count for nothing for ten minutes |

## The bound

Only the third row delays a copy, and it needs a lag that the bound does not allow for. One lying executor cannot fake that: the lagging seal must come at least 2δ after a quorum began to watch, so an honest
executor would have sent it sooner. In those 8 s a false report costs one more deadline, or the lag and two deadlines if it names a height that does not exist yet. The send window is narrow for the same 8 s.

With `sim --load 15000 --links 40:500 --sites 3 --loss 0.1 --duration 8 --weight 8 --seed 101`, 21 kept attacks then had worst p99s of 385 to 3,451 ms. The worst had been 3,860, and other changes came between.

## Wrong guesses

1. **Staying seemed always cheaper.** With all executors paused for 1.5 s there is no seal to show a lag, so every parcel was sent twice. `NoCliffTest` then dispersed 1.136 times the transactions' bytes,
   where it allows 1.1. The fourth row ended that.
2. **The spare's window of 16,384 hid the lag.** At 40,000 a second it is full after 410 ms, before a lag of 525 ms can show. Parcels then waited unordered, and so unreported. It is now 28,672.
   The bound goes by the shared window of 32,768, which is unchanged. But a flood of the spare can now queue that much more ahead of everybody, if the executors cannot run it.
3. **Halving the narrow send windows seemed a way back under a lasting backlog,** since together they exceed the spare's window. In the simulator, 50,000 a second were offered and all holders paused for 1.5 s.
   From 8 to 14 s, own lanes still carried 96% of what was saved, against all of it, and 44,900 were saved a second, against 58,200. The commit "Halve send windows while executors are overloaded" has it, and was reverted.

## What is left

A queue beyond the spare's window still moves members to their own lanes, and they stay until it has gone. That is what their reservations are for. Giving the shortcut a window beside the members' own
would keep them on it, but would about double the queue in front of a light member. It was not built.

The reports were replaced by [promised parcels](promised-parcels.md).
