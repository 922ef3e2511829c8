# B2268: behind PgBouncer, `follow` took a wrong password for an outage

Fixed. Found by independent testing of a recorded history, by a model. It broke Q57.

## How it showed

`follow` printed the refusal and went on waiting. With `--catch-up` it ended with 3, where PostgreSQL's own refusal gives 2.

## Cause

PgBouncer gives its errors the SQLSTATE 08P01, whose class is that of a broken connection.

## Fix

That state is a mistake if its words are those of a refusal: of a password, a role, a database, a link without TLS or a parameter.
Taking every such error at the first connection for a mistake was rejected, since a pooler whose server is away gives the same state.

## Cost

The rule depends on PgBouncer's words. With any others the follower waits, as it did.

## Test

`SqlFailuresTest.aPoolersRefusalIsToldFromItsOutage` failed without the fix.
