# Drills: what no storm brings

The first search for bugs named places where nobody had looked. This is what has since been tried there, on real processes, by somebody who wrote none of the production code.
[`scripts/nemesis/drill`](../scripts/nemesis/README.md) repeats all but the scrubbers' trial. The code was that of `3051ce88`, with four nodes in each layer, on a machine with a load of about 100.

**No payment was lost or made twice, and no new bug was found here.** Sixteen callers paid throughout, and each of about 9,600 final answers was judged against the feed. Every forgery of the records was caught.

| Place | Before | What was done | What happened |
|---|---|---|---|
| A kill during a first start | Only [a store's own](bugs/B6-torn-write-taken-for-damage.md), and by reading | In two networks from the real ceremony, the first three starts of every node and of the gateway were killed, up to 0.3 s after each first changed its folder | All became `ready`, and none believed that it had lost a disk |
| `node replace` | `CeremonyIT`, for an orderer of an idle ledger | One node of each layer at once, under load | All were `ready` after 46 s, and then made up bare quorums |
| `node fence` | `CeremonyIT` and `LocalNetworkIT` | An orderer's whole folder went back five seconds, under load. The command was killed three times within 1.5 s, perhaps before it wrote anything, and then ran to its end | The fence covered the forgotten views, and nobody was convicted |
| An HSM that fails while it signs | `HsmGatewayIT` | Its five faults under load, with the gateway killed during two of them | Callers got `signer-unavailable`, reads went on, and each retry paid once |
| Steps of the wall clock | The storms step the nodes' clocks | The gateway's went 20 s, 45 s and 55 hours ahead, and 20 s, 400 s and 55 hours back, with and without restarts | What it signed while 400 s or more behind expired, and never ran. New payments were saved within 14 s of the clock's return. Nobody waited for the two that were asked for 55 hours ahead |
| The console in a browser | `web-console.test.ts` | Chromium read the payee's balance after all of the above, and the network's page with one node killed | Both were true |
| A whole layer that lies (P12) | Only in the simulator | All of storage served false pieces, while the member's disperser forged signatures. Then all orderers finalized uncertified batches | Executors voided the first and skipped the second. Payments went on within 2 s of each lie's end, and the audit agreed |

The first form of that last drill had every storage node cut void batches. Such a liar also spoils its acknowledgements, and no executor met a void batch, so the drill failed its own test of having shown something.
Payments then went on only 113 s after the lie. That is far beyond the faults that progress is promised under, and was not traced.

## Whether the scrubbers finish a pass under load

A network took 1,000 transfers a second for twelve minutes, so that each storage node wrote 290 kB of pieces a second. Each scrubber's first pass ends at once, on an empty disk, and it then rests for five minutes.

- Every orderer finished two more passes, each within about half a minute.
- **No storage node finished another.** After about eight minutes of work, the one that was examined had reached piece 1,707 of 2,175. That is about 350 kB a second, where its pace allows 512, so it was gaining slowly.

The pace does not follow the load. A pass begins with the newest pieces, and by reading, it never gets past them while pieces come faster than it reads. It then rereads no old piece until the load falls.
At full size a node stores 25.4 bytes of each transfer, so that would begin somewhere between 14,000 and 20,000 a second. A day of 120 million transfers averages a tenth of that.
No promise says how soon rot is found, so this has no number as a bug. But the two hours for a day's pieces in [scaling](scaling.md) are those of a quiet node.
