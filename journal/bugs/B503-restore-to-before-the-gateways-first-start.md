# B503: a folder that went back to before its gateway's first start paid a key twice

Found by a tester of the payers' fixes, on real processes.

## How it showed

A member's folder was backed up after the ceremony, as the manual says. Its gateway paid a key, and the folder was restored. The gateway started, the operator made a new token, and the caller's retry paid again. That broke P50.

## Cause

[B300](B300-restore-to-before-the-first-journal.md) left out the journal of keys. Its only guard was that old tokens get 401, and since [B169](B169-whole-folder-unrevokes-tokens.md) they do after every restore of the whole folder.

## Fix

The gateway creates that journal only on the word that its folder is new, or when the operator runs `gateway new-journal`. Otherwise it does not start, and names the procedure for a lost journal.

It could instead recover by itself, if its ids had a secret of the member's, as those of `pay` have. But a member may run several gateways, each with its own callers. One would then take another's payment
under an equal key for its own, and tell a caller that an unpaid request had been paid.

## Cost

A first start more than an hour after `up`, `ceremony init` or `ceremony never-paid`, or after a reboot, needs one more command. So does the procedure for a lost journal.

## Tests

`GatewayTest.aFolderThatGoesBackToBeforeItsFirstStartGetsNoJournalUnasked`.
It failed without the fix. In the tester's script the gateway now refuses to start.

## Attempts to break it

On real processes, a tester then tried lost and restored folders, and found [B555](B555-an-earlier-journal-of-keys-comes-back.md).
