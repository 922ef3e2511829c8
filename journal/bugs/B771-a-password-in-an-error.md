# B771: `follow` printed the password of a malformed URL, and took mistakes for outages

Found by using it as an operator would. It is fixed.

## How it showed

For `postgresql://HOST?user=...&password=...` the whole URL went to standard error. PostgreSQL's own form, `postgresql://ROLE@HOST/NAME`,
was reported as an outage for ever.

## Cause

The JDBC driver reads only its own form, takes `ROLE@HOST` for a host's name, and logs a URL that it cannot read. It also gives class 08,
a broken connection, to a missing password, a server without TLS, a certificate that fails and a wrong `sslmode`, and an empty state to some others.

## Fix

`DatabaseUrl` reads both forms, and gives the driver a checked URL without its passwords. No message quotes the URL, and a usage error hides it.
`SqlFailures` tells those mistakes from outages, and counts a lock's timeout and a database that is closed for now as outages.

## Cost

None.

## Tests

`DatabaseUrlTest`, and `FollowIT.mistakesAreToldFromOutages`. No test has a server with TLS.
