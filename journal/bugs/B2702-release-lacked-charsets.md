# B2702: the installed release refused an encoding that the checkout pays

**Fixed.** Found by a model, on unchanged processes.

**Cause.** As in [B2701](B2701-release-lacked-a-module.md), but `jdk.charsets` is loaded as a service, so `jdeps` alone would not have found it. Kerberos, PKCS#11 and the locales were missing too.

**Fix.** The runtime has all modules but the developers' tools. Since it now has the locales, a node sets its default locale to the root, as the commands already did.

**Tests.** `BankFilesIT.aFileInEbcdicIsPaid` against the archive. `scripts/smoke-release` asks for the other modules by name. No login by Kerberos has been tried.
