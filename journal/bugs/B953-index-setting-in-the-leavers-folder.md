# B953: `node start --index` had no effect on a replaced executor

Fixed, and never released. Found by reading.

The setting was written into the founding node's folder, and the command reported success. It now goes to the seat's present holder. `AmendIT` tests that.
