package granary.testbed.sim.chaos;

import java.util.function.Consumer;

/**
 * Every fault that a chaos run can inject. Each run draws only some of them, so that each fault also occurs without the
 * others.
 */
enum ChaosFault {
    CRASH(ProcessFaults::crash),
    CRASH_AFTER_SPEAKING(ProcessFaults::crashAfterSpeaking),
    CRASH_LOOP(ProcessFaults::crashLoop),
    POWER_LOSS(ProcessFaults::powerLoss),
    PAUSE(ProcessFaults::pause),
    SLOW_NODE(ProcessFaults::slowNode),
    CLOCK_SKEW(ProcessFaults::clockSkew),
    WILD_CLOCK(ProcessFaults::wildClock),
    CLIENT_RESTART(ProcessFaults::clientRestart),
    FULL_DISK(DiskFaults::fullDisk),
    BIT_ROT(DiskFaults::bitRot),
    WIPE(DiskFaults::wipe),
    WIPE_AFTER_SPEAKING(DiskFaults::wipeAfterSpeaking),
    ROLLING_WIPES(DiskFaults::rollingWipes),
    WIPE_ALL_EXECUTORS(DiskFaults::wipeAllExecutors),
    ROLLBACK(DiskFaults::rollback),
    ROLLING_RESTORES(DiskFaults::rollingRestores),
    PARTITION(NetworkFaults::partition),
    ONE_WAY_PARTITION(NetworkFaults::oneWayPartition),
    BAD_WEATHER(NetworkFaults::badConditions),
    LOSE_ONE_KIND(NetworkFaults::loseOneKind),
    DELAY_ONE_KIND(NetworkFaults::delayOneKind),
    FLICKER(NetworkFaults::flicker),
    STARVED_EXECUTOR(SnapshotFaults::starvedExecutor),
    HASTY_WIPES(SnapshotFaults::hastyWipes),
    RUSH(ProcessFaults::rush),
    TWINS(ByzantineFaults::twins),
    LIE(ByzantineFaults::lie),
    LYING_MEMBERS(ByzantineFaults::lyingMembers),
    ORPHANING_LEADER(ByzantineFaults::orphaningLeader),
    GARBLING_NODE(ByzantineFaults::garblingNode),
    GARBLING_CLIENT(ByzantineFaults::garblingClient);

    @SuppressWarnings("ImmutableEnumChecker") // Each is a reference to a static method.
    private final Consumer<ChaosContext> strike;

    ChaosFault(Consumer<ChaosContext> strike) {
        this.strike = strike;
    }

    void strike(ChaosContext chaos) {
        strike.accept(chaos);
    }
}
