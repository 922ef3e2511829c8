# B2209: one locale category that is not installed made commands refuse arguments beyond ASCII

First noted by reading, and shown on real processes by independent testing, by a model.

## How it showed

With `LANG=C.UTF-8` and an `LC_PAPER` that the machine lacks, `Müller` was "not in this locale's encoding". Likewise a locale with its own digits let one key sign two recovery plans.

## Cause

The launcher asked only for the character set, but the JVM drops the whole locale if any category fails. `SignedPlans` named its note with `%d`.

## Fix

The launcher takes any complaint of `locale` as no locale. Commands run in the root locale. The note's name has no formatted number, and the note is created atomically.

## Cost

A note that was named in other digits is not found.

## Tests

`LaunchTest.withALocaleThatIsNotInstalledAnArgumentIsReadAsUtf8OrRefused` and `SignedPlansTest.aLocaleWithItsOwnDigitsFindsTheSameNote`.
