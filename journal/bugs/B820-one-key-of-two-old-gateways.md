# B820: A key that two gateways of 0.2.0 had used kept only one of its answers (fixed)

## How it showed

Two gateways of one member had each paid a request under one key. After the upgrade, the second one's retry got `key-reused`, whose advice is that nothing was sent.
A request that one gateway had had refused and the other had paid was reported as refused. A caller that believed either would have paid again.

## Cause

Each old gateway had keys of its own, but the first imported note stood for the key, and hid its traces.

## Fix

A retry is compared with every trace that is not of the noted request, and a payment outranks a refusal. A look-up never calls a key unpaid while a trace has paid.

## Tests

`StaleOldJournalsIT.everyOldKeyGetsItsOldAnswer` and `eachRequestThatTwoGatewaysPaidUnderOneKeyKeepsItsAnswer`.
