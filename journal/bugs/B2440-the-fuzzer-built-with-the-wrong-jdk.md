# B2440: `scripts/fuzz` built with the machine's default JDK

**Fixed.** Found by running the script on a fresh machine, by a model.

## How it showed

With no `JAVA_HOME`, and JDK 17 as the default, Maven refused to build.

## Cause

The script found JDK 25, but exported it only after `scripts/test-classpath` had run.

## Fix

`scripts/test-classpath` finds the JDK itself. The half hour of fuzzing was then run.

## Test

`TestClasspathScriptTest`, which failed with the fix taken out.
