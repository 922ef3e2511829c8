# Where the code for old releases lives

## Problem

Release 0.2.0 kept what a member had paid in its payers' journals. The code that imports them was spread over four modules: the Java client, the back office, the gateway and the commands.
Every program that used the client carried it, and a reader of `pay` or of the gateway could not tell it from the code that pays. A review also listed five things that seemed to exist only so that old programs run.

## Decision

- **`tools/migrate`** (1,400 lines) has everything that reads an old journal or writes its notes. Only the commands import it.
- **`granary.client.paidbefore`** (353 lines) has the keys that a payer must still look up, for requests, runs and bank files. It writes nothing. Outside it and the tool, no class knows the layout of an old id.

`SeparationTest` enforces both rules. No key, note or answer changed, and the tests of old journals pass with the same assertions.
The cost is that five classes of the back office became public, since the tool writes their notes.

The lookup cannot move into the tool. Of a lost journal only short fingerprints remain, and a name can be matched with one only when a caller gives that name again.

## What the review listed

| Item | Verdict |
|---|---|
| TypeScript wrote its floor twice, once for 0.3.0's programs | Deleted. A copy that 0.4.0 left is still ignored, and a test says so |
| TypeScript's `member` was optional | Already required wherever a key is used |
| `RememberedFloor` has two files, and `RecoveryPromise` two records | Kept. They are what 0.4.0 stored, so one format would need a reader for both, and no node could go back |
| `RouteGateway` matches the ending of an error | Kept. Another bank's gateway of 0.4.0 says nothing else, and its payers match the same words |
| `IdempotencyKey` accepts old spellings | Kept. A caller that got 400 for a key that had paid might pay under a new one |

## What stays on live paths

| Class | Why |
|---|---|
| `ForgottenFile`, `UndatedFile`, `OldDigest`, and their branches in `FileStanding` | They judge a bank file that an earlier release opened, and need the file, which only arrives when it is sent again |
| `TracedRequests` | It does the same for a gateway's request |
| `OldTokenMarks` | It opens a gateway's own folder. In the tool, a start that skipped it would let revoked tokens in |

So the review's hope of one lookup and 700 deleted lines was not met. These are 459 lines, and all of them keep an old payment or revocation in force.

## Other unused code

A scan of the compiled classes listed every method and field that no product class uses, and another the constants and messages. Thirteen methods had no caller at all, and were deleted.
Every option of a command is read, and every message is sent. About 100 more methods serve only tests or the testbed, or are the clients' public interface, and most are a few lines around a method that the product uses.
A search for seven or more repeated lines found mostly declarations of options. The one copied command, which makes a key, is now one class.
The round's growth is therefore code that runs, and only dropping a feature would shrink it much.
