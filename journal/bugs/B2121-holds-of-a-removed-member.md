# B2121: no command or gateway could release a hold of a removed member

Found by independent testing of the clients, by a model.

## How it showed

After `amend --remove`, `hold release` and `hold place` said "member 30 must sign", though the ledger needs no such signature.

## Cause

`RequiredSigners` made a party of the member only to see whether its key was named, and that throws for a removed one.

## Fix

A removed member counts as not named. It is an error only where the rules need its signature.

## Cost

None.

## Tests

`MembersIT` places and releases holds after the removal.
It failed there with this fix undone.
