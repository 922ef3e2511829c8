# B2544: a Java client whose key was replaced only timed out

**Fixed.** It is what B2267 left. Found by reading the code, and shown on real processes, by a model.

Nodes drop a replaced key's links before it has the handover, and then refuse its handshakes. Every call timed out, and `obstacle()` was empty.

The client now notes each node that proves its own key and then hangs up without a challenge. Once more nodes of a layer do that than may be faulty, `obstacle()` and a read's error say that the key is refused.
It is only an explanation: the client goes on dialing, and a node's next challenge, or its absence, clears the note. Serving the directory to replaced keys was rejected, since it would give a leaked key a link to every node.

Test: `FollowIT.aClientWhoseKeyWasReplacedSaysSo` failed without the fix.
