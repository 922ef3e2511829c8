# B3272: the console could not show a busy account's statement

Found by independent testing that followed the guides, by a model.

## How it showed

After 26,000 payments in a day, the account's page showed only the gateway's 413, which asks for a limit that the page cannot give.

## Cause

The page asked for its whole period at once.

## Fix

It asks for the newest 25,000 entries. If the period has more, it says which part it shows and offers the earlier one. Each part is a whole statement, and downloads under a name of its own.

Asking only for the 200 lines that it draws lost, since a period that fits would no longer download as one file.

## Cost

None for a period that fits.

## Tests

"shows the statement of a busy account in parts" in the console's tests. With only the request's limit taken out, it failed where it looks for the first part.
