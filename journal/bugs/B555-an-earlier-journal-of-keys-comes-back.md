# B555: a journal of keys that came back after a new one was made paid a key twice

Found by a tester of the payers' fixes, on real processes.

## How it showed

**Fixed, unless the member's whole folder goes back and the machine's memory is lost too, or the new journal was made in another folder.**

`gateway/` was away, and the operator ran `gateway new-journal`. A new key was paid. The first `gateway/` came back, recovered, and paid the retry of that key again, for a caller with one of its tokens.

## Cause

Each journal of keys has [a secret of its own](B503-restore-to-before-the-gateways-first-start.md), so the recovery could not see the later journal's ids, and ended as if it had.

## Fix

`ChosenJournal` names the journal that last signed in `revoked-tokens`, which a restore of `gateway/` leaves alone, and in the machine's memory. The gateway does not start on any other.

If the whole folder goes back to before the new journal and the machine reboots, nothing on the machine shows that there was one. The manual therefore has the older backups destroyed.
A new journal under another `--dir`, or on another machine, looks like a second gateway of the member, so the earlier folder must not be started again either.
One fix is untried: journals that replace another could take their secret from the member's key, and every recovery could look for those ids too. Two such gateways of one member would then mix up equal keys.

## Cost

If only the earlier journal is left, the operator must follow the procedure for a lost one again.

## Tests

`GatewayTest.aJournalThatComesBackAfterANewOneWasMadeIsRefused`. Its last case is the open one, and is expected to fail.
Its other cases failed without the fix. In the tester's script the gateway now refuses the earlier journal.
