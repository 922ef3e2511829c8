# B2701: the installed release crashed on a payment across banks

**Fixed.** Found by a model, on unchanged processes.

**Cause.** `scripts/release` had a list of the JDK's modules that was kept by hand, and it lacked `java.net.http`. Only a smoke test and one guide ran against the archive. In the gateway, Javalin answered the `NoClassDefFoundError` with an empty 500, and nothing else noticed it.

**Fix.** The runtime has what `jdeps` finds in the jars, and every other module but the developers' tools. When the release is checked, as in CI, two runbooks and four classes of tests run against the archive in place of the checkout. [The journal](../surroundings.md#the-release) has the options.
A request that meets an `Error` gets the problem `internal`. The gateway then exits, unless it was a stack that overflowed, and its unit starts it again. An `Error` in a `Batcher` left that batcher stuck for good, and now fails its batch.

**Tests.** `InterbankIT` against the archive, and `ErrorMapperTest.anErrorOfJavaIsAnsweredAndEndsTheGatewayUnlessTheRequestCausedIt`.
