# B2256: one call that never returned ended all of an HSM's signing

Fixed. Found by independent testing of a recorded history, by a model. It broke P20 and P59.

## How it showed

One call into the vendor's library never returned, and a later one failed. When the device was back, `key check` passed, but the gateway signed nothing more.

## Cause

The restart of the library waited for every call to end, and all later calls waited behind it. A stuck login held its lock likewise, and eight stuck calls would have taken all the threads.

## Fix

No place or lock is held for ever. A call loses its place after twice its timeout, and a second more for each call that is in the library, and others then run on new threads. A login's turn lapses too, if its PIN has been right before. Sessions belong to no thread.

Ending the process was rejected, since none can start while the HSM is away, and reads would stop.

## Cost

PKCS#11 does not define a restart while a call is in the library, so a vendor's may crash the process then. That takes a call that is ten seconds old, and an error besides.

A process must still be restarted after 512 stuck calls, which take hours, or if the first login with a PIN sticks. [`/ready`](B2252-ready-while-nothing-could-be-signed.md) then says that it cannot sign.

## Tests

`HsmKeysIT.aCallThatNeverReturnsCostsOnlyTime` failed without the fix, for a signature and for a login.

`anotherKeyUnderTheSameNameSignsNothing` failed with the fix, by getting another error. The tests' library let `C_SignInit` through after a restart, so a session that was used again met that restart only in its retry. The test had always had a new session, since its thread was new. That call now fails as the others do.
