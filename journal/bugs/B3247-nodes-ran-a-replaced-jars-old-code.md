# B3247: nodes ran the old code of a replaced jar

**Fixed.** Found by independent testing of the code's assumptions, by a model. After a jar in `lib/` was replaced, nodes reported the new version, and took their classes from the old cache.

**Cause.** The check was left to the JVM, and 25.0.3 does not make it for this cache. `UnsignedJars` had the same kind of fault: it compared times, so a replacement with an older time, as an archive or an image gives it, lost to the old copy.

**Fix.** The cache and each unsigned copy have the jars' checksum in their names, so nothing that was made from other jars is found. Sizes and times, as the report suggested, would miss a replacement that keeps both, and would lose the cache whenever a release is copied without its times.
The JVM does check the commands' cache, by the jars' sizes and times.

**Cost.** Each `up` or `node run` reads the jars once. That took 56 to 60 ms of processor time for the release's 135 MB, in three runs.

**Test.** `ReplacedJarTest`.
