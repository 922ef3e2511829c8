# B156: the console showed a credit, and showed the debit as 0

Found by a reviewer who was trying to break an earlier fix.

## How it showed

One transaction paid 900 into an account, and posted a hold of 900 on the same account. The account gained nothing. For its genuine payee's receipt
the console showed "Received from account 430: 900", "Hold paid out to account 430: 0", and that there was no other entry. `granary verify` prints the held amount.

## Cause

The console showed only an entry's change of the balance. What a hold pays out leaves the held amount.

## Fix

It shows the change of the held amount where the balance did not change, as `granary verify` does.

## Cost

None.

## Tests

"shows on a payee’s receipt what a hold paid out beside what came in", in `web-console.test.ts`. It failed in a browser before the fix, with the words above.

## Attempts to break it

The change was read, and nothing was found. No browser was run.
