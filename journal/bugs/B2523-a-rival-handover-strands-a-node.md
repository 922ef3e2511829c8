# B2523: a rival handover from retired keys strands a node

**Open.** It is fixed for Java clients and gateways, and a node now says what is wrong. Found on real processes by independent testing with lying nodes, by a model. It takes stolen keys, which the promises exclude, but `SECURITY.md` said that it took governance keys too.

**How it showed.** The retired keys of three orderers and three executors, of four each, put the true charter into another opening block, a million blocks higher. A holder and a gateway that had missed the change heard of that first.
The gateway then answered 503. The holder stayed `catching-up` and blamed honest executors, also after a restart and a further epoch.

**Cause.** A charter is signed before its opening block exists, so only the ended epoch's keys vouch for that block. `Verifier.after` keeps the first handover. A client yielded once a further epoch built on the rival, and a node never does.

## What is fixed

Both handovers name the same executors, and no block is saved without the echoes of n − f of those. So `RivalTally` takes the own handover for false once n − f seated executors have shown the same rival.
With f + 1, one misled executor and f liars could turn a client that has the true one. Lower or later opening blocks cannot decide, since the thief chooses both.

- A client stores the true handover and enters the epoch again. It forgets a floor that came from the false opening block, and takes no answer to its earlier questions for the present height.
- A node is `halted`, names the cause, and blames nobody from then on. A successor of the rival convinces it too. Its layer runs as before, and nothing on its disk changes.

In the case that showed it, the gateway now paid at the first try, and the holder named the cause, also after a restart and a further epoch.

**Cost.** Whoever has the keys for a false handover, and those of n − f executors of the epoch that it opens, can now turn a client that has the true one, until it hears of the next epoch. Such a node is `halted` in name only.

## What was tried for nodes, and failed

A convinced node stored the true directory, and had its host set the database aside and salvage it, as after damage. Two forms were written, and run in the simulator at 4/4/4.
In both, a node of each layer came right by itself, with the false block one below, one above and a million above the true one. It then made up a quorum.

| How the start after a crash knows that the database must go | How it failed |
|---|---|
| The database's handover is a rival of the directory's | A false `directory` file made a node of each layer set a true database aside. Today such a node stops, and keeps it |
| A note in the database, synced first | Executors that showed a rival made a holder and an orderer with the true handover set their databases aside |

The second failure lies in the rule. A node that has missed the end of an epoch cannot tell its retired executors from present ones. Their thief could make all such nodes lose their votes and echoes at once, which a salvage does not keep.
That is worse than a node that waits for its operator, so neither form was kept. Taking no late handover until the new nodes confirm it was not written: only the handover leads to those nodes, so every change of epoch would take a new path.

## What is left

- **A node.** Stop it, delete every `directory` that it reads, empty its data folder, and start it. Keep its vote mark. These steps were tried in the simulator only.
- By reading: a Java client that dials fewer than n − f executors, and a TypeScript client that has stored the false handover, wait for a further epoch or a true `directory`. So does any client if the rival has another charter that the members also signed.
- By reading: if one of a gateway's clients passes the false floor to another that has already come right, the gateway needs a restart.

**Tests.** `RivalHandoverTest`, `MembershipTest.aClientGivesUpItsHandoverOnlyForThatOfEnoughPresentExecutors` and `PresentHeightTest.norOneToAnEarlierInstance` show what is fixed.
The second case of `MembershipTest.aNodeThatTookARivalHandoverFirstComesToTheTrueOne` is expected to fail. The first takes the way out.
