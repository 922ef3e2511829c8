# B351: honest turns failed while a liar's block was fetched

Found by a developer, while fixing another bug.

This is the cause behind [B308](B308-liars-spoil-two-turns.md), whose fix only keeps the deadline from stretching.

## How it showed

Honest messages took 35 ms. Two liars among seven proposed 100 ms late, kept each block from the next two honest leaders, and abstained. With twelve seeds the longest wait to be ordered was between 1.1 and 1.7 s.
For two liars in a row the bound allows 0.7 s for that, and 1.4 s in all.

## Cause

The argument for the bound takes an honest leader's turn to succeed. But a liar's block can be notarized although f honest orderers lack it. They may lack the notarization too, because a leader's vote travels with its block.
They had to notice that, wait half a δ, and fetch first the one and then the other. A late block left them no time for it, so the next honest block was notarized late, and became final only with a later one.

## Fix

Nobody has to ask any more (`ParentRelay`).

- When a block is due, each orderer that holds its parent sends that to the leader, unless it has seen the leader vote for it. It does so even if it has not yet seen the parent notarized, because liars can show their votes to one node alone.
- Right after its proposal, the leader sends the parent to the voters that it has not seen vote for it. It sends each certificate since the parent to those whose votes do not show that they have left that view.
- A block that comes unasked waits in memory, one for each sender, until a checked certificate calls for it.

That makes three messages from the start of the first honest deadline to the notarization, which is what the deadline allows. Sending the parent to the leader alone was tried first, and did not shorten the waits.

## Cost

No message and no rule for voting changed. A network in which all vote within a tick relays no block. After a failed view, the next leader sends its nullification to all.
Where views follow each other without a pause, a leader sends up to a third more blocks, and most voters are sent a certificate that they are about to form. A leader whose own vote is a tick late is sent a copy of the parent by each peer.
With the simulator's workers slowed to between 80 and 400 ms a task, 13 orderers relayed 0.2 to 0.4 blocks in a view, and the median wait did not grow. It was not measured on real processes.

Proposals have their own queue of checks, so a peer can have two checks running where it had one. While they shared a queue with the certificates, the waits with slow workers were about 15% longer.

## Tests

In `MeasuredDelayTest`, `liarsThatWithholdTheirBlocksDoNotBreakTheBoundOnTheWait` failed before the fix, and is unchanged. `norDoLiarsThatAlsoShowTheNotarizationToOneNodeAlone` is the stronger attack.
The planted bugs `parent-not-sent-to-voters` and `parent-sent-only-once-notarized` undo a half each.

Both attacks were swept with honest links of 20, 35 and 42 ms, and liars 60, 100 and 125 ms late. In 54 runs of 20 s among seven the longest wait was 0.59 s. In 18 among 13 it was 0.80 s, where the bound allows 1.1 s.
Before the fix both sizes reached 1.3 s. In 72 more runs among seven, with liars 50 to 100 ms late, no honest orderer gave up on an honest leader.
