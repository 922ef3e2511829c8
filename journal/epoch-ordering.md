# Ordering at a change of epoch, and the commands

## The problem

[The design](epochs-design.md) gives the opening block a fixed view of the new epoch, while views of the old epoch vote on it. All of ordering took a block's view to be the view that votes.
The design also has an orderer enter when it holds the finalization, but a handover now needs the executors' echoes too, and that leaves a time between the two.

## Ordering

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to enter | The chain, its server and the vote signer stay, and take the handover in memory. All else is built afresh in the same event | A new incarnation on the same disk must first wait for the old one's writes and its vote mark, and then read 30 s of blocks. Peers repeat their acknowledgements and progress only once, so it would also need a buffer for them |
| Where a pending opening block is filed | Just above its parent's view, and only once its charter has been checked. It goes when the chain passes the parent | Under its header's view, rivals are never pruned, and they push every other block out of memory. Under each voting view, a block that was fetched by its digest has no place |
| How a voter knows that a block is proposed again | The proposal names the view that notarized it. The rule for parents then applies unchanged, with the block as its own base | Searching earlier views has no bound, and a voter that knows only a view's nullification would never ask for its notarization |
| Between the finalization and the handover | The orderer stops voting, serves the block, and shows its peers the finalization twice a second | Proposing it again for ever spins through views at the speed of a round trip while executors are down |
| A newcomer | The rollback check, block sync and readiness of an orderer, around a poll for history | The chain's follower goes upwards, which retired keys can mislead. Block sync goes down by hashes |

Three rules are not in the design. All were found by reading.

- **A node neither proposes nor first votes for an opening block whose parent is below its own fence.** After a joint recovery every fence is above the base, and ready signatures
  of the same minute can outlast it in other layers. An opening block on the base would have fenced the whole new committee, with nobody left to answer.
- **A fence that already lies in the entered epoch stands.** `node recover` writes one on an empty disk, which then enters from epoch 0. By the design's rule that was a second loss.
- **A recovery refuses reports of different epochs.** An orderer with an old directory could call itself whole although entering would fence it.

The design has a node take missed handovers in turn. Only the first can put its fence in doubt, so it is compared once, the newest opening block becomes the head, and the rest is a gap.
Each opening block that the gap brings gets its handover's finalization.

The boundary's 27 scenarios passed at their first run, which says little by itself. So three planted bugs check that they can fail.
None of them wiped a second orderer, so it took a chaos run to find [B930](bugs/B930-ready-before-a-second-fence.md).

## The commands

The draft holds the handovers and the newcomers' signed addresses, so an offline signer needs only genesis beside it. A false list of handovers gains nothing, since the
signature covers the previous opening block. The draft is one hexadecimal string: readable fields would be read, and believed.

On a local network a later node's folder has its key in its name. Renaming the newcomer's folder to its seat's would have kept all paths as they were, but a running node halts when its folder moves.

`amend` deletes a leaver when n − f of its layer say that they are complete, and does not ask the leaver. That is the same rule, and also works for a dead one.
