# The ways in, read as an attacker

Somebody who wrote none of it read the gateway, the journal, drafts, `pay`, `trade`, `receipt`, `verify` and the TypeScript
client, and tried them on a small network. Of the console, that covered how it makes markup and its page that verifies.
No way was found to make any of them pay twice or lose a payment's record. What was found misleads the reader.

## Fixed

Each test failed before its fix.

| What an attacker could do | Fix | Test |
|---|---|---|
| **Take the proceeds of a trade.** Open an account under "any 1 of" the victim's key and its own, and name it as the payee. The draft said "YOUR account gets…", and shows no keys of an account that exists already | "YOUR" only if the reader's keys suffice and the others do not. Otherwise "SHARED", and why | `DraftTest.anAccountThatOthers…` |
| **Have `verify` print "Genuine" for a forgery.** The reason quoted a field's name, in which escape codes wiped the line. The exit code was right | The reason is escaped, in TypeScript too | `SettlementIT.aForgedFile…`, `client.test.ts` |
| **Redraw `granary status`** in another member's terminal, with its node's `detail` | Escaped, and cut to 300 characters | `MemberLedgerTest` |
| **Swap a draft** between `trade show` and `trade sign --yes`, keeping its id | `show` gives a hash, and `sign --hash` signs only that body | `SettlementIT.aDraftThatIsSwapped…` |
| Fill the gateway's lanes from a web page. A browser sends no `Origin` for an image or a frame | `Sec-Fetch-Site` is heeded | `GatewayTest.anotherSitesPageIsTurnedAway…` |
| As a gateway, stall the TypeScript client. It read 256 MiB, and spread a JSON string into an object: for 200 MB, that expression alone took 9 s and 1.3 GB | 16 MiB, or 48 for a statement, and only an object has fields | `client.test.ts`, for the length |

| What went wrong with no attacker | Fix | Test |
|---|---|---|
| A resumed `pay` paid rows, then found an expired one unpayable, and ended with 2, "nothing was sent", and no report | It reports what was paid, lists the problems, and ends with 3 | `Paying.aProblemThatShowsOnly…` |
| The gateway said "nothing moved" of a conflict, which is what a retry under the caller's own id may get once it has been paid | It says that the payment may have been made | `GatewayIT.aConflict…` |
| `/v1/network` showed a seal without raising the floor, so a later read could be older | It raises it | `GatewayIT.theSealThatTheConsole…` |
| Over HTTP or in a trade's terms, an account could be put under bytes that are no key. Only `--owner` checked | One check for all three | `OperationJsonTest.anAccountIsNotPut…` |
| A memo with half a surrogate pair was signed with `?` in its place | An error | `GatewayTest.aMemoThatIsNotUnicode…` |

## Left, and now said in the documents

- **A payee's receipt can leave entries out.** Each has its own proof, so its maker can show a credit without a debit of the same
  transaction. `verify` and the console now say so. The cure is to carry the entries on both sides, which changes the format.
- `receipt --id` takes in any origin's transaction with that id. Every entry shown is true.
- **4,096 idle connections kept every caller out of the gateway,** token or not (tried: three payments got no answer in 4 s).
  Since this review, those idle for a second are closed at the limit (`GatewayTest.idleConnectionsMakeWay…`). Tried once with 4,110 silent
  connections, on a busy machine: a caller was answered in 1.7 s. What is left: a program
  on the machine that keeps reconnecting, or keeps its connections busy, could still crowd others out. [That was closed later](../gateway-access.md#sharing).
- An offline signer cannot know whether a "renewed" draft's predecessor ran.
- A drafter can still name an account that is under the victim's key alone, but that the drafter's member can freeze. The
  sentences say whose it is.

## Tried, and held

- A gateway that is killed after a payment, with three executors of four telling `stale-read`: `StaleExecutorsIT`, which fails
  if the floor is not loaded at the start.
- A transfer refused as `wrong-key`, sent again once that key was the account's: still refused.
- With no token, 64 streams, or 512 waits for outcomes, or 512 reads at an unreachable floor: payments took 60 to 80 ms, as before.
- A wrong asset or scale, a missing signer, a frozen account, a spent or expired hold, broken JSON or CSV, an oversized body and no
  token, by hand or in `GatewayIT` and `SettlementIT`: each gets a clear error, and no balance moves.
- By reading only: no CSV cell can hold a formula, and the console makes no markup from strings.
