# Bugs in the runtime

## A node that halted kept the connections that were still shaking hands

**Symptom.** `NodeHostTest.aFullDiskHaltsTheNodeUntilThereIsRoom` failed once, on a busy machine: its client never saw the link drop.

**Cause,** from reading, since it did not recur on demand. A node whose disk fails closes every link, so that its peers see a
crash. In TLS 1.3 the dialer finishes first, so a client can believe in a link that the node has not admitted yet, and that one
was spared. No answer could be wrong: the link was closed when the node's next life began. But the client went on sending to a
node that was not listening.

**Fix.** Unfinished handshakes are dropped with the links. The test is unchanged.
