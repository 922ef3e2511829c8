# B2704: another program's connections stopped a gateway's payments while `/ready` said 200

**Fixed.** Found by a model, on unchanged processes.

**Cause.** At a member's limit, a node gave the place of any link that had been silent for 10 s to a newcomer. The links over which a gateway reads its payers are silent between payments, and `/ready` did not use them. A refused client saw only a closed connection.

**Fix.** A silent link is pinged, and gives way only if it does not answer for 10 s. A process with over eight links gives one up to a process with fewer, so a gateway also regains its places after a node restarts. A refused client says that its member has too many connections. `/ready` reads over the payers' links too, and does not count a storage node that refuses the paying client. See [the journal](../surroundings.md#a-members-connections).

**Limit.** Where 64 links belong to processes with at most eight each, a gateway that comes later is refused. Its `/ready` then says so.

**Tests.** `CrowdedMemberTest`, and `ProxiedLinksTest.connectionsThatAProxyKeepsAfterTheirClientsHaveGoneGiveWay`. No test isolates what `/ready` now adds, since it cannot choose which of a gateway's links is refused.

The finder's script no longer compiles, since the Java client now connects only from a `DirectorySource`. With that one call changed, it finds the product right.
