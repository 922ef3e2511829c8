# B2001: one unsigned message from one orderer made every executor exit

Found by independent testing of lying nodes, by a model. Fixed.

An orderer announced an empty block as notarized, with a view above 2⁶⁰ and no signatures. Every executor exited with "no such view", and again after a restart. The log named neither the sender nor the line.

**Cause.** A vote's view was checked where it is decoded, but a header's was not. `NotarizedBlocks` made a vote from the header, and that constructor threw.

**Fix.** A header whose view, parent's view, height or time is negative or reaches 2⁶⁰ is malformed, so the link drops it and blames its sender.
Catching the exception was rejected, since a node whose own state is broken must stop. A handler that throws now logs the sender, the kind of message and the stack. What fails later, in a task, has a stack but no sender.

**Cost.** `MalformedException` now has a stack trace. We did not measure that. Links throttle malformed frames, and a disperser's fair queue charges for each transaction.

**Why the fuzzer missed it.** `machines` edits messages that it recorded in one short run, and a list of others. 33 kinds were in neither, among them `Notarized` and all those of a change of epoch, and nothing said so.
Its edits of bytes also break the hashes and signatures around a field.

**Tests.** `WireTest.aHeaderWithANumberThatNoBlockCanHaveIsMalformed`, and `ExtremeMessagesTest`. Both fail without the fix.
The second fails if the recording lacks a kind. It sets each field to its extremes in turn, hashes and signs anew, and sends the result from each role to each, newcomers, leavers and observers included.
Its liars also answer real requests in that way. It found no second exit, and at first missed [B2201](B2201-a-newcomer-that-stopped-all-storage.md). It varies one field at a time, and does not look inside maps, or classes that are no records.
