# B3245: a pending charter kept a node from going back to 0.4.0

**Fixed.** Found by independent testing of the operator's tools, by a model. While the charter of [B3244](B3244-a-refused-charter-was-enacted.md) was pending, a node that went back exited with 65, and nodes of 0.4.0 blamed their upgraded peers.

**Cause.** A directory was taken whole or not at all, so an amendment that a release refused spoilt the page, the file or the database's record that had it.

**Fix.** There are three parts.

- That charter is no longer drafted or signed, so the old release never meets it.
- The database's copy of the directory has no amendment. It is there only for the handovers.
- This release leaves out an amendment that enough members have signed and whose terms it refuses, takes the rest, and blames nobody. So the next release can widen a rule without doing this to it.

**The option that lost.** Nodes could keep that charter from old peers, and store it in a second file. That needs a new field in the request and a new file, only so that one charter can do the work of two.

**What is left.** If 0.5.0's commands draft that charter, nodes of 0.4.0 still blame their peers while it is pending.

**The script** drafts that charter with this release, and so ends with 2. With the charter drafted and signed by 0.5.0's commands it passes, and the executor goes back.

**Tests.** `StragglersTest.aNodesDatabaseHasTheHandoversAndNoPendingCharter`, and `CharterAmongReleasesTest`.
