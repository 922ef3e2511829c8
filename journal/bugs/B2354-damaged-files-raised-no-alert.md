# B2354: a disk that lost files of history raised no alert

**Fixed.** Found by reading, by a model.

## How it showed

A node repairs a file within seconds, which is too soon for `GranaryNodeNotReady`. So a failing disk showed only in the log, although files hold most of the data.

## Cause

`GranaryDataLost` counted only damage to the database. A holder did not count a missing pack at all.

## Fix

It also counts damaged and missing files, in every layer.

## Tests

The case in `deploy/alerts-test.yml` that names this bug failed with the old rules.
On real processes, a deleted pack and a deleted checkpoint each counted once, and the other nodes counted nothing.
