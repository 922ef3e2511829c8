# B2707: a node said `ready` while nobody else could reach it

**Fixed.** Found by a model, on unchanged processes.

**Cause.** A node bound the one address that its name had on its own machine when it started. That is 127.0.1.1 on Debian, and goes stale when the machine moves. The node worked over the links that it dialed, so nothing showed that clients could not dial it.

**Fix.** A node that is known by a name listens on every interface. A node is `ready` only if another member's node has connected to it in the last 90 s, and it asks for such a call when none has come for a minute. See [the journal](../surroundings.md#knowing-that-others-reach-a-node).

**Limit.** One other member's call is enough, so a firewall that shuts out only some members goes unnoticed here. Their `status` shows it.

**Tests.** `ReachabilityTest`, and `NodeConfigTest.aNodeThatIsKnownByANameListensOnEveryInterface`.
