package granary.testbed.bench;

import granary.localnet.LocalNetwork;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.report.RunRecord;
import java.util.List;

/** Breaks nodes by what it sees rather than by the clock, and so decides how long a run lasts. */
public interface FaultDirector {
    /** Every fault that it may cause. Their times mean nothing. */
    List<PlannedFault> repertoire();

    /** Runs on a thread of its own from time 0. The load ends when it returns. */
    void direct(RunControls controls);

    /** Has the network to itself once the record is complete. */
    void inspect(LocalNetwork network, RunRecord record);
}
