package granary.testbed.campaign;

import granary.testbed.byzantine.plan.Lie;
import java.util.List;

/**
 * How one scenario went. Its faults were all in force from {@code struckMicros} until {@code releasedMicros}, and the
 * network was whole again at {@code recoveredMicros}.
 *
 * @param problems what the scenario runner waited for in vain
 */
record ScenarioResult(
        Scenario scenario,
        long startMicros,
        long struckMicros,
        long releasedMicros,
        long recoveredMicros,
        List<LieCount> lies,
        List<String> problems) {

    record LieCount(Lie lie, long told, long caught) {
        LieCount since(LieCount before) {
            return new LieCount(lie, told - before.told(), caught - before.caught());
        }
    }
}
