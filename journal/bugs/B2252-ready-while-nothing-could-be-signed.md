# B2252: `/ready` was 200 while nothing could be signed

Fixed. The HSM's case was found by reading, and the others by independent testing of who may do what, both by a model. It broke P59.

## How it showed

With the member's HSM unplugged, `/ready` did not say so for two minutes. On a full disk it stayed 200. And a probe in HTTP/1.0 with no `Host` got 421 from a sound gateway.

## Cause

The probe tried only what lies beyond the gateway, as in [B2050](B2050-ready-without-storage.md). A missing `Host` counted as a foreign name.

## Fix

A probe has the member's key sign a test message, at most once a second. It also fails with under 1 MiB free, or if the log of signatures has failed and its folder still takes no bytes. At first it only synced the file, which independent testing of the fix, by a model, saw pass on a full volume. A slow trial fails it only if none has passed for 15 s. Going by failed payments was rejected, since a balancer sends none to a gateway that is not ready. Accounts' keys are not tried, since other accounts can pay without them.

A request with no `Host` is served. A browser always sends one, so it cannot be DNS rebinding.

## Cost

If all replicas share an HSM that is away, a balancer sends them no reads either.

## Tests

`HsmGatewayIT.aGatewayIsNotReadyWhileItsMembersKeyCannotSign` and `GatewayTest.aNameThatWasPointedAtTheGatewayIsTurnedAway` failed without the fix. `GatewayTokensIT.nothingIsSignedThatCannotBeLogged` has the failing log, and was run only with it. The full disk has no test.
