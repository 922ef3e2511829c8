# An attacker's reading of the code

The protocol, the three layers, the client and the runtime's links were read by somebody who had not written them, as the
attacker of [SECURITY.md](../../SECURITY.md). It found no way to a wrong answer, a fork, a double payment or lost data
within the fault limits. That is a reading of under an hour, not a proof. Everything that it did find is a way to kill or
stall honest nodes. Each test below was seen to fail before its fix.

## Fixed

| Attack | Cause | Fix | Test |
|---|---|---|---|
| **One frame from any member kills a storage node,** and one from an orderer kills an orderer. 4 MiB of unknown fields allocated 335 MB, and parsing it with a node's 256 MB ended in `OutOfMemoryError`. Two million empty messages allocated 110 MB | The limit was on a frame's bytes, and Protobuf builds objects for each field | Fields are counted before parsing: 8,192 at most, and no groups | `HostileFrameTest` |
| **One member fills every executor's heap,** and a restart loads the same ids again. Storage's 80 MB/s is over 200,000 small transactions a second, or 3.8 GB of id window against 2.3 GB of heap (computed, at the measured 63 bytes an id) | Storage rations bytes, and execution pays by the result, even for a refused one | Beyond 8 million ids an executor paces results at 44,000 a second, through back-pressure (`Appetite`). Scaled down, 62,000 ids became under 10,500 | `GreedyMemberTest` |
| **One storage node fills every executor's heap** with announced certificates of 60,000 signers. It may have 128 kept, of about 8 MB each (computed) | It was charged for the batch's length only. Ordering checked the number of signers, and execution did not | No list of signatures has more than 255 | `HostileFrameTest` |
| **A third of each layer fills a storage node's heap** with unfinished frames and unread answers: 34 peers at 8 MiB or more (computed) | Each peer had a limit, and their sum had none | Beyond 96 MiB in all, those who hold the most lose their links (`Crowding`) | `LinkLimitsTest` |
| **Orderers that drip true blocks stop storage signing.** With 3 of 10 doing so a holder fell 8.9 s behind. At 5 s it signs nothing, and with a third of storage silent every holder is needed | A source was left only when silent, or one time in eight | A source that gives little while the head is 2 s old is left at once. The worst lag became 2.6 s | `DrippingOrderersTest` |
| **One member starves another** at a disperser: 738 of 1,000 small requests were turned away | A turn was one parcel, of 1 transaction or of 128 | A turn is a weight. None is turned away | `GreedyMemberTest` |
| A batch of 8,000 forged signatures with one hash code took 399 ms to refuse, against 21. It grows with the square, and every executor does it twice | A hash set of values that the peer chose | A sorted set | `CollidingSignaturesTest` |
| 17 requests for the proof of a wrongly coded batch had 34 MiB read, against a budget of 8 MB, and each of three kinds of reader can do so | Reads were 16 to a task and charged afterwards, but a proof is 20 pieces | A task stops at 2 MiB | `HealingTest` |

Most have one cause: a limit counted something other than what it cost.

For the id window, a hard cap was rejected on paper. A flood would reach it in about a minute and a half, and nothing more
could run until those ids closed, minutes later. A pace gives pauses of seconds. It has a price: an honest load of 120,000
a second is slowed after about a minute. A larger heap and larger `Appetite.Limits` lift that.

The change to following shifted one seed in `ThreeDangersTest`. All 49 of its transfers were saved, but none went through
the withholding disperser, so it had no batch to examine: it had relied on that liar serving a client before the client
left it. It now starts each transfer with a client that has no such memory. Its seed and its assertions are as they were.

## Found and left

These come from reading alone. None has a test.

- **The bounds are not summed.** A storage node's links (96 MiB), unchecked segments from ten orderers (about 90 MB),
  intake and dispersals could together pass 256 MB if all peaked at once. An executor's full window, undo log and fetched
  batches come close to its heap too. The link test shows eviction, not a real heap under attack.
- **Quotas count bytes, not signatures.** A 2 MiB batch can hold 20,000, all checked in one task, and back-pressure lets 48
  blocks of that queue before it stops everybody. Validly signed junk can so delay all members by many seconds.
- **Blocks that are not final stay in an orderer's memory** until some block is. A faulty leader can add half a megabyte
  in each of its views. An attacker who lets views be nullified, and nothing be finalized, for an hour or so could fill the
  heap, and a restart loads them again. They belong on disk only, once their view is far behind. [They now are](B44-pending-blocks-memory.md).
- **Blame has no consequence at a node.** A peer may send bad signatures for ever, and keeps its turn at the workers and a
  millisecond of each round of the event loop. Thirty such peers slow a node but do not stop it.
- **Healing can be outrun.** Twenty liars that claim to be healing leave an honest node under 5 MB/s, and can disperse junk
  past it faster than that. It signs, but its gaps grow and it is never ready.
- **Learners share a teacher by requests.** Four faulty executors that ask for the largest chunks take most of its budget.
  The honest learner is slowed, and at peak load its snapshot may grow too old to finish, which leaves it to replay.
- **All members share one budget for old blocks** at an orderer, so one can slow another's audit.
- **A storage node may say "ready" after a rollback** that lost a promise, until the certificate is ordered or has
  expired ([healing](../healing.md)).
