# The deadline on a crowded machine

## The problem

With 104 nodes on 32 cores and every node restarting, voters timed out in about a quarter of the views. A view that times out is usually notarized late, but is not finalized, and the next blocks are cut short. Three rules fed this:

- The deadline stretches only after eleven failed turns and a probe. It then allows a quarter more than the eleventh longest turn, which many turns exceed while they queue for processors.
- While turns fail, the probe asked every prompt peer in every turn. That is as many messages as the votes take.
- A voter repeats its votes to all after half the deadline, which a slow view nearly always outlasts.

## The change

A node whose own machine is crowded, by the gauge of [the half pace](half-pace.md), allows twice the deadline, and a margin of a half where it is stretched. Liars cannot fake that gauge, and a turn within the doubled deadline raises no probe.
The probe asks a peer four times in a lap at most. An acknowledgement no longer runs all the rules, unless the view has no proposal yet and the acknowledgement can change when one is due.

The cost is that a faulty leader takes 7δ on a crowded machine, and not 4δ.

We rejected adding the node's own times for checks and syncs to the deadline. A leader chooses how hard its block is to check, and those times say nothing of how long the leader queued.
