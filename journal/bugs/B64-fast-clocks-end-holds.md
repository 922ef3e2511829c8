# B64. Orderers that shared a fast clock ended holds early

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

All the orderers took a time two hours ahead from one source, for ten seconds. A hold with nearly an hour to run was given back, for good,
although `SECURITY.md` trusts clocks "for progress only".

## Cause

Only orderers checked a block's time. Executors took their word for it.

## Fix

An executor runs no block that is dated more than 15 s ahead of its own clock. It waits, and its status says why. So a hold ends more than 15 s
early only if five executors lie or have a fast clock too.

Its own clock may be the wrong one. So it also runs what a quorum of its peers has run, since one of them is honest and has checked.

## Cost

- Ledger time still cannot go back. After such a jump nothing is saved until the true time has nearly caught up, as before. Clients now get `unknown` meanwhile, and not `expired`.
  A hold whose true expiry falls within that outage ends without a chance to post it, as in any outage.
- No seal is made meanwhile, so reads fail too once the last is 30 s old, and an executor that restarts answers nobody.
- If fewer than five running executors have a clock that is at most 15 s slow, execution lags by the difference. Before, their clocks did not matter.

## Tests

`FastClocksTest` has the original case, which was expected to fail until now, the recovery, and an executor whose clock is an hour slow.
`OrderingTakenOverTest` has a quorum of orderers that lies about the time.

## Attempts to break it

A second reader found [B287](B287-slow-clock-flickers.md). The rest was by reading. A snapshot needs a seal, and so one honest executor's check. Claims of absence go by the time of blocks that have run.
Storage deletes only what is unordered and has expired by the chain's time. A follower refuses a block whose time does not rise, and an expired batch never runs, so a jump deletes nothing that is needed later.
