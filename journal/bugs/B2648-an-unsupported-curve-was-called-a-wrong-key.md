# B2648: a TLS key on an unsupported curve was called another certificate's

**Fixed.** Found by a model that tried several kinds of key on a real gateway.

**Cause.** Java reads a brainpool or secp256k1 key, but cannot sign with it. Every failure of the trial signature was reported as a key that is not the certificate's.

**Fix.** A failure to sign has its own message, with Java's reason and the kinds of key that work.

**Test.** `GatewayTlsTest.aKeyOnACurveThatJavaLacksIsRefusedForThatReason` failed without the fix.
