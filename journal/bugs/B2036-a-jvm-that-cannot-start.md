# B2036: exit code 1 for a settled payment whose JVM could not start

Found by independent testing of the clients, by a model.

## How it showed

`granary --dir DIR transfer ... --id X` under `ulimit -v` ended with 1, "refused for good".

## Cause

The launcher's guard had a list of commands, and looked for them only in the first argument.

## Fix

The list is gone. Before every command the launcher runs the JVM with `--dry-run` and the same options, which also loads the main class, and any failure of the launchers is 3.
The command's name, which chooses the JVM's options, is found behind `--dir` and `--json`. An exception that escapes picocli's handlers is 3 too.

## Cost

Commands that had no guard start a second JVM. Five runs of `balance` took 5.9 s (5.7 to 6.4) where they took 5.4 s (4.8 to 5.6), together with B2040's change. The other commands lose about the same 0.1 s, by reasoning.

## Tests

`ExitCodeTest.aJvmThatCannotStartIsNoRefusal`, with five forms of line.

## Attempts to break it

Independent testing, by a model, got 1 from a JVM that was out of metaspace, since `System.exit` could not load its classes. The class that ending needs is now loaded first, and a failed exit halts.
The launcher's new trap also made `granary test --help` end with 3, which is mended.
