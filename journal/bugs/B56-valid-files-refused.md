# B56: three kinds of valid `pain.001` were refused

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A file was refused for an `ElctrncSgntr` of more than 2,048 characters, a time with ten decimal places or `24:00:00`, or an `xsi:type` that used the root's namespaces.

## Cause

One bound served for all text. Java's parser of times is stricter than the schema. The validator was made after the root's prefixes had been declared.

## Fix

The signature has its own bound, times are cut to nanoseconds and may end a day, and the validator is given the root's prefixes. That would have let a root of
another name take `xs:anyType` and skip the schema, so the root must now be named `Document`.

## Cost

None.

## Tests

In `Pain001Test`: `aMandatesSignatureMayBeLongerThanAnyText`, `everyTimeThatTheSchemaAllowsIsRead`, `theRootsNamespacesAreKnownToTheValidator` and `noTypeOfTheSendersChoosingEscapesTheSchema`.

## Attempts to break it

The change was read, and nothing was found. Nothing more was run.
