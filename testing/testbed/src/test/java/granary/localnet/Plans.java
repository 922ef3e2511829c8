package granary.localnet;

import java.nio.file.Path;

/** Lets the fuzzer, which is in another package, at the plan's reader. */
public final class Plans {
    private Plans() {}

    public static NetworkPlan read(Path file) {
        return PlanFile.read(file);
    }
}
