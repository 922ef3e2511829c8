# B3222: `follow` gave a member's entries to a server that `psql` refuses

**Fixed.** Found by independent testing of what the code assumes about other programs, by a model, with a real PostgreSQL. It broke Q64.

With `sslmode=require`, `follow` ignored the authority in `~/.postgresql/root.crt`. With `sslrootcert=system` it accepted `verify-ca`, which any public certificate passes, and `prefer`, which needs no TLS.

**Cause.** The driver's modes were corrected only for a file that the URL names.

**Fix.** `DatabaseTls` finds the authority where PostgreSQL's clients do: in the URL, in `PGSSLROOTCERT`, or in the home folder. If there is one, `require` verifies by it. `system` means `verify-full`, also on loopback, and is refused with a mode below `require`
or with `verify-ca`. `PGSSLMODE` can add checks on loopback. `ssl=false` waived the verification with no `sslmode`, and is now refused beyond loopback.

**An option that lost.** PostgreSQL's clients also refuse `system` with `require`. Here it already verified fully, so it still works.

**Cost.** A follower with `sslmode=require` and an unrelated `root.crt` now exits with 2, as `psql` does. The driver reads no list of revoked certificates, and the manual says so.

**Tests.** `DatabaseUrlTest.requireVerifiesByTheAuthorityThatPsqlWouldFind` and `aParameterThatCannotMeanWhatItSaysIsRefused`.
