# Recovery as a change of epoch

## The problem

[The joint recovery](recovery-from-logs.md) needed every orderer's operator, believed their unsigned reports, and could not end an even fork. It also gave up blocks inside an epoch, so one late executor could halt the ledger again.
Now members decide an opening block by rounds of Paxos, in which executors are the acceptors. [The manual](../docs/recovery.md) has the steps. Only the chosen options were built.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a report says | "This block is in my log, and extends all that I echoed." A stopped log goes on following orderers and peers, so nine can name one block | The tip, with the highest of nine as the base. An offline signer would need headers between the tips, and one liar could name a block and withhold its ancestors |
| Forcing | Nine reports and nine echoes still. The base need only be in five logs, and extend what each executor that answers says is confirmed ([B1020](bugs/B1020-forced-plan-outvotes-an-attester.md)) | A handover without echoes. It would survive five executors' lost keys, but governance keys alone could then forge an epoch for every client |
| The finalization of the members' block | One with no voters, which counts only beside the handover | A new kind of vote. Every tally of ordering would have had to refuse it |
| That block's time | The base's, plus 1 ms | The drafter's. A block that is dated ahead and adopted once would have to be repeated in every later round |
| A round's number | The network's age in seconds | Asking executors for theirs. A liar could name the last number |
| Orderers' nonces | Unsigned, and synced under the vote mark | In memory only, which is as safe. But signing takes hours, and eleven restarts would waste the recovery. A false nonce clears nothing, so signatures would only guard progress |
| What the charter may change | Only ordering's seats | Anything. Nobody signs *ready*, so a holder could take a seat without its pieces |
| A holder above the base | It follows again from a sealed block through which it lacked no piece, and which it notes on disk every 256 blocks. Its repair queues can then simply be cleared | From block 0, which takes hours on an old ledger. Straight on from the opening block, which was built first, and did not serve a holder that had restarted, lacked a piece, or was on another branch |
| When a plan is made | After 10 s | As soon as nine reports agree, which was built first. It could drop final blocks that the other executors or an orderer still had |

Safety does not rest on members signing once a round: reports that name two blocks for their highest round make no plan. Progress does, so `sign` keeps a note.

An even split cannot be ended safely by any rule. With six and seven executors on two branches, either may have had five honest echoes and four false ones.

## What the tests found

- In epoch 0 a node sent no notices, so the echoes of a first recovery went nowhere.
- An orderer that had dropped blocks in memory still served them from its disk for a moment, and holders blamed it.

## What is left

- An executor that reported, lost its disk, and became intact again before the others stopped has forgotten its report. It is one of the f faults for that round.
- Five executors whose keys are lost cannot be replaced.
- Followers still change branch inside an epoch by time. No recovery needs that now, but it lets a holder rejoin after a fork that the ledger outlives.
  That holder goes back to block 0. From a later block of the same epoch, it could take an ordered batch for a new one, and delete it when it expired.
- An orderer still checks that a served finalization is of its own chain, since a peer may bridge old blocks to one above the base.
