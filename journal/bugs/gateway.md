# Bugs in the gateway

**Another network took the gateway's port.** Two `up`s ran at once, and one's orderer could not listen. The gateway's port
was found free and let go at once, seconds before its JVM bound it, and the other network chose the same block in between.
The block is now held until the gateway listens. Found by an unrelated test run on the same machine.

**The release could not start a gateway.** The server reads the console's files out of a jar through the zip file system,
which the release's trimmed runtime lacked. Found by adding the gateway to `scripts/smoke-release`.

**A caller with no token could exhaust the memory,** in two ways. A statement was fetched whole, however long, and an answer
was written only after its request had given up its place, so slow readers could pile up any number. A statement now stops
at 25,000 entries, and answers are written first. Found by reading the code; only the first has a test.

**Errors spoke the parser's language.** Broken JSON was answered with the names of the parser's settings, and a bad id or asset without its field. One class,
`JsonMistakes`, now gives the line, the field and the mistake for the gateway, drafts, proof files, genesis and the ceremony. It tells some kinds of mistake apart by the
parser's wording, so `GatewayTest.aMistakeIsTold…` pins each of them.
