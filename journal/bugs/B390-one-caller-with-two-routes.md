# B390: one caller with several routes could keep every other from one

Found by a developer, while fixing another bug.

## How it showed

By reading the fix of [B310](B310-one-caller-holds-a-route.md), and then in a test of its table. A caller had two files depend on one owner and a third on another. Every other caller's file by the first route then got 429.
Bulks and transfers went the same way, with more requests. That broke P63.

## Cause

An owner's part shrinks as places are taken at other owners. So the last place of that part, which was kept for another caller, could be taken away from outside. And nothing limited one caller's places at all owners together.

## Fix

One caller may hold only about twice as many of these places as it leaves free. For a caller that holds little, an owner's part is two thirds of all the places, whatever is held at other owners.

## Cost

One caller can have three files, five bulks or 257 transfers depend on other banks. Many callers whose routes lead to two silent owners can now take all of these places between them.

## Tests

`OwnerPlacesTest.oneCallerWithManyRoutesCannotKeepAnotherFromAnyOfThem` failed before, for all three kinds. It was not tried on a running gateway.
