# B460: on a slow disk, liars' pins kept a snapshot from ever arriving

Found by a developer, while fixing another bug.

## How it showed

In the simulator, blocks left 20 MiB of undo records a second, and an executor's disk saved 40. Four liars kept changing their pins. An honest peer lost its pin again and again, and no download of a minute ended.

## Cause

[B31's fix](B31-flooded-snapshot.md) let the pins take equal turns at the disk. Beside four liars an honest pin got a fifth of it, so the disk had to be five times as fast as the flood.

## Fix

Pins stand in line, and the first that is due is saved. A peer that changes its pin goes to the back. One that loses its pin because the disk fell behind keeps its place for the next.
That holds only for a pin that began in the newer half of the log, since any other can be lost at will.

The first in line is never lost on a disk that keeps up with one pin. So it either goes to the back, or has soon saved all that it ever needs, which is one or two copies of the register. The same then holds for the second, and so on.

## Cost

A pin at the back can be lost while older ones write, even on a disk on which equal turns would have saved it. Its peer then begins again. At worst it waits until four liars have each saved their copies.
A disk that is slower than the flood itself still loses every pin, with or without liars.

## Tests

Two cases of `ContendedPinsTest` failed before the fix. The third, with liars that lose their pins on purpose, guards the new rule. The test drives one server's pins, and no whole download was run on a slow disk.
