# B2256: one call that never returned ended all of an HSM's signing

Fixed. Found by independent testing of a recorded history, by a model. It broke P20 and P59.

## How it showed

One call into the vendor's library never returned, and a later one failed. When the device was back, `key check` passed, but the gateway signed nothing more.

## Cause

The restart of the library waited for every call to end, and all later calls waited behind it. A stuck login held its lock likewise, and eight stuck calls would have taken all the threads.

## Fix

A call loses its place after twice its timeout, and a second more for each call that is in the library, and others then run on new threads. Sessions belong to no thread.

At first a login's turn lapsed too, if its PIN had been right before, and so did a restart's. Independent testing of the fix, by a model, showed both to be regressions. A changed PIN was offered six times to a token that was slow to answer, and restarts that took 15 s undid each other without end.
So neither is repeated while it is unanswered. A stuck login cannot be told from a late rejection.

Ending the process was rejected, since none can start while the HSM is away, and reads would stop.

## Cost

PKCS#11 does not define a restart while a call is in the library, so a vendor's may crash the process then. That takes a call that is ten seconds old, and an error besides.

A process must still be restarted after 512 stuck calls, which take hours, or if a login or a start never returns. [`/ready`](B2252-ready-while-nothing-could-be-signed.md) then says that it cannot sign.

## Tests

`HsmKeysIT.aCallThatNeverReturnsCostsOnlyTime` failed without the fix. Its case for a login demanded the second try that P49 forbids, and became `aLoginOrAStartIsNotRepeatedWhileItIsUnanswered`, both of whose cases failed with the first fix.

`anotherKeyUnderTheSameNameSignsNothing` failed with the fix, by getting another error. The tests' library let `C_SignInit` through after a restart, so a session that was used again met that restart only in its retry. The test had always had a new session, since its thread was new. That call now fails as the others do.
