package granary.testbed.sim.search;

import granary.protocol.genesis.Genesis;
import granary.testbed.bench.fault.FaultTarget;
import granary.testbed.bench.fault.TargetRole;
import granary.testbed.byzantine.plan.Lie;
import java.util.Arrays;
import java.util.List;

/** The four kinds of participant, of each of which an attacker holds less than a third. */
enum ParticipantKind {
    /** Numbered as {@link TargetRole#DISPERSER} numbers them, so the first seats are the ones that clients depend on. */
    STORAGE,
    /** Numbered by the views that they lead. */
    ORDERING,
    EXECUTION,
    MEMBERS;

    int size(Genesis genesis) {
        return this == MEMBERS
                ? genesis.members().size()
                : role().nodes(genesis).size();
    }

    int mostFaulty(Genesis genesis) {
        return this == MEMBERS
                ? (size(genesis) - 1) / 3
                : genesis.committee(role().layer()).faults();
    }

    FaultTarget target(int first, int last) {
        return switch (this) {
            case MEMBERS -> new FaultTarget.MemberRange(first, last);
            case ORDERING -> new FaultTarget.Views(first, last);
            case STORAGE, EXECUTION -> new FaultTarget.Range(role(), first, last);
        };
    }

    /**
     * Nobody in a simulated load asks for snapshots or entries. A holder's withholding is part of a disperser's, and has
     * the same name in a faults file.
     */
    List<Lie> lies() {
        return this == MEMBERS
                ? Lie.OF_MEMBERS
                : Arrays.stream(Lie.values())
                        .filter(lie -> lie.layer() == role().layer())
                        .filter(lie -> lie != Lie.BAD_SNAPSHOT && lie != Lie.FALSE_ENTRIES && lie != Lie.WITHHOLD)
                        .toList();
    }

    private TargetRole role() {
        return switch (this) {
            case STORAGE -> TargetRole.DISPERSER;
            case ORDERING -> TargetRole.ORDERING;
            case EXECUTION -> TargetRole.EXECUTION;
            case MEMBERS -> throw new IllegalStateException("members are no nodes");
        };
    }
}
