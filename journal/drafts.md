# Drafts: signing what you were shown

## Problem

The parties to a trade sign one after another, on their own machines, and trust neither the drafter nor each other. A
transfer's bytes say only "3125000 from 10075 to 10030". Whether that is $31,250.00 or 3,125 bushels is in the ledger, which
a signer with a key on an offline machine cannot ask.

## Options

These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| The drafter writes a description into the file | It can lie |
| The signer's tool looks things up | The key must then be on a machine that is a member's client |
| Asset and scale in every transfer's bytes | It makes the plain transfer longer, and the executors check more, for the sake of a display |
| **The file carries proofs, and the words are made from body and proofs** | Each proof brings a seal, so the file is larger |

The file has no field for words, and an unknown field makes it invalid.

## What an old proof can do

A drafter may pick any seal. So the words rest only on what never changes: an account's asset and member, an asset's goods
and scale, a hold's terms. A proof that an account does not exist is refused, since it may exist by now. What the body itself
opens or defines needs no proof: if that exists already, the whole transaction is refused.

Keys do change, so an old proof can hide that an account has become yours. That is why every operation and every account's
total is shown to everybody, and "YOUR" is only a mark on some of them. The words say when the keys were proven, and warn
when the named keys could not sign for some party. An account that others can spend from or block is marked "SHARED"
([why](bugs/ways-in-review.md)).

A restriction, a freeze, the ledger's version and the list of members change too, and each changes what a signature does. The words therefore state every case that the bytes allow,
and never pick one by a proof ([B3217](bugs/B3217-old-proof-hid-a-consent.md)). A hold's name changes its meaning with the body's id, so a draft with a deadline may name none under its own ids
([B3201](bugs/B3201-draft-acted-on-another-hold.md)). A clearing is signed only with the proof of each hold ([B3300](bugs/B3300-clearing-hid-a-lien.md)). `SignersWordsTest` runs hostile drafts on the real ledger.

Retired keys can forge even those facts, so a reader that can reach the ledger [compares them with it](bugs/B2640-retired-keys-lifted-a-tokens-limits.md).

A memo is the one text that the drafter controls. It is escaped down to printable ASCII, left-to-right letters and currency
signs, wrapped inside a fence, and put first, so that it cannot scroll the operations off the screen.

## Costs that we accepted

The body names its signers, so for an m-of-n account the drafter chooses which m. If one of them is away, it is drafted again.

A retry with `--id` could not simply build its body again, as `transfer` used to: after `account rekey` or `account open` has
run, the same options give another body, and the answer would be "conflict" for something that had settled. Commands now keep
what they signed.
