# B2523: a rival handover from retired keys strands a node

**Open.** Found on real processes by independent testing with lying nodes, by a model. It takes stolen keys, which the promises exclude, but `SECURITY.md` said that it took governance keys too.

**How it showed.** The retired keys of three orderers and three executors, of four each, put the true charter into another opening block, a million blocks higher. A holder and a gateway that had missed the change heard of that first.
The gateway then answered 503. The holder stayed `catching-up` and blamed honest executors, also after a restart and a further epoch.

**Cause.** A charter is signed before its opening block exists, so only the ended epoch's keys vouch for that block. `Verifier.after` keeps the first handover. A client yields once a further epoch builds on the rival, and a node never does.

**No fix was written.** These rules were weighed, by reading:

| Rule | Why not |
|---|---|
| Keep the lower opening block, or the later to arrive | The thief chooses both, and could then turn nodes that have the true one |
| Let a node yield to a further epoch, as a client does | It may wait for months. A node has also stored the false block as confirmed, and no layer can enter one epoch twice |
| Yield to the handover under which a present seal stands, or f + 1 present nodes | This should be right, since both name the same committees. But a node must then discard its directory and its database by itself, on its peers' word, and that was not tried |

**The way out.** Stop the node, delete every `directory` that it reads, empty its data folder, and start it. Keep its vote mark. A gateway's folder needs a true `directory`. The node's steps were tried in the simulator only, and the gateway's not at all.

**Test.** The second case of `MembershipTest.aNodeThatTookARivalHandoverFirstComesToTheTrueOne` is expected to fail. The first takes the way out.
