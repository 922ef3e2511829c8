# B783: on very slow links a gateway serves no token

Open. Found by the ordeal `slow_network` of `scripts/nemesis`, on a saturated machine.

## How it showed

Every message took 2.6 s. For the 240 s that this lasted, each try to pay got 503 `unanswered` after 2.03 s. The same key paid within a second once the links were fast.
Release 0.2.0 paid with 3.7 s on every link, and P18 promises progress up to 4 s. No answer was wrong.

## Cause

By reading, and from those 2 s, which are `Revocations.PATIENCE`: a gateway serves a token only while its view of the revocations is at most 15 s old by ledger time.
A block needs several messages to be ordered, echoed, attested and read, so on such links every view is older than that on arrival. The delay at which this begins was not measured.

## Fix

None yet. A longer `MAX_AGE` makes `token revoke` wait as much longer. The alternative is to measure the age from when the gateway last asked the executors for their tips, by its own steady clock,
and to serve once it has read through that height. By estimate that takes four to six delays, and a request is checked twice, so at 2.6 s it would not fit in the default `wait`.
The likelier fix is a `MAX_AGE` of 30 s, which is the age at which reads fail anyway, with a `PATIENCE` of one poll. It changes the limit in `RevocationTest`.

## Tests

`scripts/nemesis/run --out DIR --minutes 0 --cuts --stories none --ordeals slow_network` has the ordeal. No Java test shows the bug yet.
