# B782: `follow` printed a Java class's name for an ordinary outage

Found by *clean-logs* in `scripts/nemesis/run --sql`.

## How it showed

When the database crashed, both followers logged "Waiting, because the database is out of reach: … (java.io.EOFException)". They went on, and lost nothing.
Whoever searches logs for exceptions would have been called out.

## Cause

`SqlFailures.inWords` printed the cause as an object.

## Fix

It prints the cause's message, if there is one.

## Cost

None.

## Tests

`SqlFailuresTest`.
