package granary.execution.chain;

import granary.execution.chain.LogState.Standing;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.NodeStatus.State;
import granary.protocol.port.Host;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells the operator, by status and metrics, what the block log lacks or is waiting for. */
public final class LogStatus {
    /** A block that has waited this long for its echoes is reported. */
    private static final long STALL_MILLIS = 3000;

    private final Host host;

    private final BlockLog log;
    private final EchoTally tally;
    private final TimeCheck timeCheck;
    private final ForkDetector forks;
    private final RecoveryRounds recovery;
    private final boolean wasLostAtStart;
    private int needed;
    private long confirmedHeight;
    private long confirmedMillis;

    LogStatus(
            Host host,
            int needed,
            BlockLog log,
            EchoTally tally,
            TimeCheck timeCheck,
            ForkDetector forks,
            RecoveryRounds recovery) {
        this.recovery = recovery;
        this.host = host;
        this.needed = needed;
        this.log = log;
        wasLostAtStart = log.standing() == Standing.LOST;
        this.tally = tally;
        this.timeCheck = timeCheck;
        this.forks = forks;
        confirmedMillis = host.clock().steadyMillis();
    }

    /** Amends the status that the ledger alone would give. */
    public NodeStatus amend(NodeStatus ledger) {
        long height = ledger.height();
        if (recovery.isStopped()) {
            return new NodeStatus(
                    State.CATCHING_UP, height, "the members have stopped this epoch, and it waits for their recovery");
        }
        if (forks.forkHeight() > 0 && forks.forkHeight() >= log.confirmedHeight() && isStalled()) {
            return new NodeStatus(
                    State.HALTED, height, describeFork() + ", and the executors confirm no further block");
        }
        if (timeCheck.isHoldingUp()) {
            return new NodeStatus(
                    State.CATCHING_UP,
                    height,
                    "its next block is dated in the future, so its clock or the orderers' is wrong");
        }
        Optional<String> lack = describeLack();
        String detail = Stream.of(
                        forks.forkHeight() > 0 ? describeFork() : "", describeWait(), ledger.detail(), lack.orElse(""))
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining("; "));
        return new NodeStatus(
                lack.isPresent() && ledger.state() == State.READY ? State.REFILLING : ledger.state(), height, detail);
    }

    /** Whether this incarnation found the log lost or restored, even if it is intact again. */
    public boolean wasLostAtStart() {
        return wasLostAtStart;
    }

    void require(int echoes) {
        needed = echoes;
    }

    void update() {
        if (confirmedHeight != log.confirmedHeight()) {
            confirmedHeight = log.confirmedHeight();
            confirmedMillis = host.clock().steadyMillis();
        }
        host.monitor().gauge("log_height", log.head().height());
        host.monitor().gauge("confirmed_height", confirmedHeight);
        host.monitor().gauge("log_blocks_missing", log.gap().blocks());
    }

    private boolean isStalled() {
        return confirmedHeight == log.confirmedHeight() && host.clock().steadyMillis() - confirmedMillis > STALL_MILLIS;
    }

    private String describeFork() {
        return "ordering has forked at or below height " + forks.forkHeight();
    }

    private String describeWait() {
        long next = log.confirmedHeight() + 1;
        long ownHeight = log.head().height();
        return isStalled() && ownHeight >= next
                ? "block %d has the echoes of %d executors, and saving needs %d"
                        .formatted(next, tally.echoersOf(next, ownHeight), needed)
                : "";
    }

    /** Goes by what is synced, since an operator who reads that nothing is lacking may wipe the next node. */
    private Optional<String> describeLack() {
        Optional<LogState> synced = log.synced();
        long missing = Math.max(
                log.gap().blocks(), synced.map(state -> state.gap().blocks()).orElse(0L));
        if (missing > 0) {
            return Optional.of("its block log lacks " + missing + " older blocks"
                    + (log.awaitsOldChain() ? ", and it helps to save nothing until it has them" : ""));
        }
        return switch (synced.map(LogState::standing).orElse(log.standing())) {
            case LOST ->
                Optional.of("its block log was lost or restored, and its peers have yet to confirm the new one");
            case UPGRADED -> Optional.of("its peers have yet to confirm its new block log");
            case INTACT -> Optional.empty();
        };
    }
}
