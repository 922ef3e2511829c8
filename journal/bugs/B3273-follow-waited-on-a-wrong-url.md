# B3273: `follow` took a mistake in its URL for an outage

**Fixed.** Found by independent testing of the connectors, by a model, with a real PostgreSQL. It broke P40 and Q64.

With `?ssl=require`, `follow` said that the database was out of reach, and waited for ever.

**Cause.** Only two parameters' values were checked, and the driver reports the others' mistakes as failures to connect.

**Fix.** `DatabaseUrl` checks every parameter that has choices, is a boolean or is a number, by the driver's own list. A class that the URL names and Java lacks is a mistake too.

**An option that lost.** The driver's state does not tell these mistakes from a failover in which no host is the primary yet.

**Cost.** A boolean such as `tcpKeepAlive=1`, which the driver took for false, is now refused.

**Test.** `DatabaseUrlTest.aParameterThatCannotMeanWhatItSaysIsRefused`.
