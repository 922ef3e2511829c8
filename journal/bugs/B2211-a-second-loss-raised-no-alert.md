# B2211: a node's second loss raised no alert

Suspected from reading, and shown by independent testing of the operator's tools, by a model.

## How it showed

An orderer lost its disk twice. With its counters played to the rules two hours apart, `GranaryDataLost` did not fire for the second loss.

## Cause

The alert compared a counter with its value an hour before. A second loss begins a new process, whose counter is as high as the old one.

## Fix

It also fires for any loss in a process that started within the hour.

## Test

A case in `alerts-test.yml`.
