package granary.testbed.sim.chaos;

import java.util.function.Consumer;

/** Everything that a storm can do. Each run draws only some of these, so that each gets runs to itself. */
enum Mishap {
    CRASH(ProcessMishaps::crash),
    CRASH_AFTER_SPEAKING(ProcessMishaps::crashAfterSpeaking),
    CRASH_LOOP(ProcessMishaps::crashLoop),
    POWER_LOSS(ProcessMishaps::powerLoss),
    PAUSE(ProcessMishaps::pause),
    SLOW_NODE(ProcessMishaps::slowNode),
    CLOCK_SKEW(ProcessMishaps::clockSkew),
    WILD_CLOCK(ProcessMishaps::wildClock),
    CLIENT_RESTART(ProcessMishaps::clientRestart),
    FULL_DISK(DiskMishaps::fullDisk),
    BIT_ROT(DiskMishaps::bitRot),
    WIPE(DiskMishaps::wipe),
    WIPE_AFTER_SPEAKING(DiskMishaps::wipeAfterSpeaking),
    ROLLING_WIPES(DiskMishaps::rollingWipes),
    WIPE_ALL_EXECUTORS(DiskMishaps::wipeAllExecutors),
    ROLLBACK(DiskMishaps::rollback),
    PARTITION(NetworkMishaps::partition),
    ONE_WAY_PARTITION(NetworkMishaps::oneWayPartition),
    BAD_WEATHER(NetworkMishaps::badWeather),
    LOSE_ONE_KIND(NetworkMishaps::loseOneKind),
    DELAY_ONE_KIND(NetworkMishaps::delayOneKind),
    FLICKER(NetworkMishaps::flicker),
    STARVED_EXECUTOR(SnapshotMishaps::starvedExecutor),
    HASTY_WIPES(SnapshotMishaps::hastyWipes),
    RUSH(ProcessMishaps::rush),
    TWINS(ByzantineMishaps::twins),
    LIE(ByzantineMishaps::lie),
    LYING_MEMBERS(ByzantineMishaps::lyingMembers),
    ORPHANING_LEADER(ByzantineMishaps::orphaningLeader),
    GARBLING_NODE(ByzantineMishaps::garblingNode),
    GARBLING_CLIENT(ByzantineMishaps::garblingClient);

    @SuppressWarnings("ImmutableEnumChecker") // Each is a reference to a static method.
    private final Consumer<Storm> strike;

    Mishap(Consumer<Storm> strike) {
        this.strike = strike;
    }

    void strike(Storm storm) {
        strike.accept(storm);
    }
}
