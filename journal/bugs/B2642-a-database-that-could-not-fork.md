# B2642: `follow` exited when its database could not fork

**Fixed.** Found by independent testing on real processes, by a model.

With `sslmode=verify-full` and a server that was out of processes for 15 s, `follow` exited with 2: "The server does not support SSL".

Such a server answers the request for TLS with an error. The driver reports that exactly as it does the `N` of a server without TLS, which is a mistake in the setup.
So `TimedSockets` now fails the connection on that answer, which makes it an outage. Waiting after any refusal once a connection had worked would not have helped a follower that starts in the outage.

The cost: with `sslmode=prefer`, that answer no longer leads to a connection in the clear.

Test: `SqlFailuresTest.aServerWithoutTlsIsToldFromOneThatCannotFork` failed without the fix.
