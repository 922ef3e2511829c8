# B2128: a folder that had not seen an admission denied that member for ever

Found by independent testing of the clients, by a model.

## How it showed

`trade draft` with `"member": 45` said that there is no such member, at every try.

## Cause

The member was checked against the folder's epoch before any node was asked.

## Fix

A `ProofBundle` finds the present before it gives its epoch, as it does before a record, in commands and in the gateway. `audit` and `evidence` ask for the newest epoch too. If no node answers, a command says so, and denies no member.

## Cost

None beyond B2040's.

## Tests

`MembersIT` drafts in a folder that has only genesis.
