# B3364: a TypeScript read outlived its deadline

Found by independent testing of the clients and connectors, by a model.

## How it showed

Two reads shared a signal while the gateway was paused. The second was still waiting after 120 s, with a timeout of 3 s.

## Cause

The transport listened for `abort`, which a signal that has aborted already never fires. Only `Link.ask` looked first, and the handovers and the tip are fetched outside it.

## Fix

`Link.exchange`, which every request passes through, sends nothing once the signal has aborted. It costs nothing.

## Test

`link.test.ts`.
