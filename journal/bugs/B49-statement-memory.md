# B49. A token that only reads killed the gateway with four statements

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A token that cannot spend asked for four `camt.053` statements of 25,000 entries, while it stalled its streams or its request bodies. The gateway ran out of heap and exited.

## Cause

One such statement is 62 MB, and was built whole several times: as JAXB's tree, as text, as a filtered copy and as bytes. And the limits of the classes of requests were never added up against the heap.

## Fix

The statement is checked first, and then written to the caller entry by entry, through a filter. A statement in JSON or CSV, and a `pain.002`, are never held whole either.

All requests are charged to one `MemoryBudget` of 512 MiB, of which a caller may hold twice what it leaves free. The last 24 MiB are for small requests, since three callers' largest bulks once left too little for a payment. A request pays for its class when it starts, for its body as that arrives,
for the tree before it is parsed, and for its payments or entries once they are counted. `MemoryCosts` has the prices. One that cannot pay gets 429 before anything is signed.
A body must arrive within `wait`. Two things that lay outside any limit were made smaller: a request that reuses a key no longer has that key's transactions decoded,
and remembered accounts share the ids of 100,000 assets, where they shared 1,000.

## Cost

A statement and a `pain.002` have no `Content-Length`. One caller can have three bulks of 10,000 in progress where it had eight, and two of the longest statements in JSON where it had four.
A caller's large requests can now crowd out its own small ones. `/v1/transactions` takes 64 KiB where it took 1 MiB, and needs 11 kB. The budget does not grow with the heap.

## Tests

`StatementMemoryIT` has the two original cases, which failed before. `RequestLimitsTest` adds up the limits, and failed before. It also fills the budget, and shows that one caller leaves room for another's largest request.
`GatewaySharingTest` has a running gateway refuse memory to one caller and give it to another, and end a body that never does. The prices are estimates, which `scripts/gateway-crowd` [checks against a real heap](../gateway-access.md#measured).

The fix was later switched off in parts. With a statement built whole again, both original cases still passed, and they fail only if the budget is off too. So `StatementMemoryIT.aStatementThatIsBeingWrittenIsNotHeldWhole` now measures the live heap, and fails then.
With a budget that refuses nothing, `GatewaySharingTest` and the sum in `RequestLimitsTest` fail.

## Attempts to break it

The old and the new writer gave the same bytes for statements of 0, 14 and 2,144 entries, the last with a different character in each reference.
A failed write could be swallowed, which is [B175](B175-failed-write-swallowed.md). By reading, nothing else can fail once the first byte is out, since the amounts are checked before.
If a later bug did throw there, the caller would have status 200, and XML without its closing tags, which no parser accepts.
