package granary.testbed.bench;

import granary.localnet.LocalNetwork;
import granary.testbed.bench.drive.LoadDriver;
import granary.testbed.bench.fault.FaultSchedule;
import granary.testbed.bench.measure.RunClock;
import granary.testbed.bench.measure.UsageMeter;

/** What a {@link FaultDirector} may see of a run, and do to it. */
public record RunControls(
        RunClock clock, LocalNetwork network, FaultSchedule faults, LoadDriver driver, UsageMeter meter) {}
