# Rolling upgrades

## The problem

No upgrade had ever worked without stopping all members. Charters had a version, and *ready* already needed every node if it rose, but every node refused such a charter.
The options were weighed on paper, and only the chosen ones were built.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| What a node does with an amendment to a version that it lacks | It keeps it pending, passes it on, and says why it is not ready | Refusing it. The amendment is part of the directory, so the node took its upgraded peers for forgers, and learnt no address from them |
| What such a signer does | It refuses, as `unsupported` | Signing. It could not describe the version's new parameters |
| The version on a link | None. Each message names its epoch, and the epoch has the version | The design's highest common version. That is a second source of truth, and a link that fails cannot carry the handover that tells an old release why |
| Who tells an old release to stop | Only a handover that it has verified | A peer's word. One liar could then stop any node for good, since systemd does not restart it |
| Whether a charter waits for gateways | No. The signer is told that old ones will stop | Nodes could count clients' versions. But one forgotten process of any member could then hold everybody up, and TypeScript clients are not seen at all |
| An old `verify`, given a proof of the new version | It gives no verdict | The signatures would hold, but the old code may misread what was signed |

`status` goes on under any version, since it applies no rule and is how an operator finds out.

## A next version for the tests

| Option | Verdict |
|---|---|
| A system property that raises the newest version | A switch in production by which a node claims rules that it lacks |
| A service interface for rules, with a provider among the tests | An indirection on the path of every transfer, shaped by a guess at what later versions will change |
| **Edit two sources, and put their classes first on the class path** | Chosen. The product has no hook, and the edit is the one that a real version needs. The script fails if its lines have moved |

That version refuses a transfer of 13. Callers pay 1 to 13 throughout, so the test sees the rule change exactly at the opening block, and the audit replays both rules.

The price is that one JVM has one release, so the simulator's chaos runs mix no versions. The simulator tests only what the old release does.

## What remains open

- A node that signs *ready* and goes back to the old release within the minute may miss the activation. It then stops, and counts as a fault.
- Until it has fetched the handover, an old node counts a later version's unknown messages as malformed. That only raises a counter.
