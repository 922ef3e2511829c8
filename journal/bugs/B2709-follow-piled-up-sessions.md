# B2709: `follow` used up a database's connections

**Fixed.** Found by a model, on unchanged processes.

**Cause.** At its socket's timeout the follower hung up. PostgreSQL notices that only when the statement ends, so behind a long lock each minute left one more session.

**Fix.** The driver cancels a statement after three quarters of the socket's timeout. The server's own `statement_timeout` was the other way, but PgBouncer refuses it as a startup option, and a `SET` would leak to a pool's other users.

**Test.** `FollowIT.aStatementThatWaitsTooLongLeavesNoSessionBehind`.
