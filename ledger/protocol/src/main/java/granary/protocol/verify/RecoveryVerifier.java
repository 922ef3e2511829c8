package granary.protocol.verify;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Decision;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.Charter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Signed;
import granary.protocol.recovery.Adoption;
import granary.protocol.recovery.LogReport;
import granary.protocol.recovery.RecoveryPlan;
import granary.protocol.recovery.Stop;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Verifies the steps by which members end the present epoch in the orderers' place. A flaw is given in plain words. */
public final class RecoveryVerifier {
    private final Epoch epoch;
    private final CharterVerifier charters;
    private final CommitteeVerifier executors;
    private final Hash opening;

    RecoveryVerifier(Epoch epoch, SignatureScheme scheme) {
        this.epoch = epoch;
        charters = new CharterVerifier(epoch, scheme);
        executors = new CommitteeVerifier(epoch, Layer.EXECUTION, scheme);
        opening = CharteredEpoch.openingOf(epoch).digest();
    }

    /** Whether enough members have signed the stop, and it is of this epoch. */
    public boolean isInForce(Stop stop) {
        return stop.opening().equals(opening) && charters.isAgreed(stop.statement(), stop.members());
    }

    /** Whether enough members have signed the block, and it can end this epoch. */
    public boolean isInForce(Adoption adoption) {
        return charters.decided(adoption.block(), adoption.decision()).holds();
    }

    public boolean isGenuine(Signed<LogReport> signed, int round) {
        LogReport report = signed.statement();
        return report.opening().equals(opening)
                && report.round() == round
                && executors.signed(signed).holds();
    }

    /** Nobody signs <i>ready</i> in a recovery, and only an orderer can take a seat with nothing. */
    public Optional<String> flawIn(Charter charter) {
        return charter.terms()
                        .withCommittee(epoch.terms().committee(Layer.ORDERING))
                        .equals(epoch.terms())
                ? Optional.empty()
                : Optional.of("a recovery can change only the seats of ordering");
    }

    /** Makes every check of a plan but that of the members' signatures on it. */
    public Optional<String> flawIn(RecoveryPlan plan) {
        Adoption adoption = plan.adoption();
        int needed = epoch.execution().liveQuorum();
        if (plan.reports().size() != needed
                || plan.reports().stream().map(Signed::signer).distinct().count() != needed) {
            return Optional.of("it needs one report from each of " + needed + " executors");
        }
        if (!plan.reports().stream().allMatch(report -> isGenuine(report, adoption.round()))) {
            return Optional.of("a report is forged, or is of another round");
        }
        if (!charters.mayOpenNext(adoption.block())) {
            return Optional.of("its block cannot end epoch " + epoch.number());
        }
        List<LogReport> reports = plan.reports().stream().map(Signed::statement).toList();
        int highestRound =
                reports.stream().mapToInt(LogReport::adoptedRound).max().orElseThrow();
        return highestRound > 0
                ? flawInRepeat(adoption.block().digest(), reports, new Decision.Adopted(highestRound, plan.earlier()))
                : flawInBase(adoption.block(), reports);
    }

    /** The highest round's block may have a handover that nobody here has seen. */
    private Optional<String> flawInRepeat(Hash block, List<LogReport> reports, Decision.Adopted earlier) {
        boolean repeats = reports.stream()
                .allMatch(report -> report.adoptedRound() < earlier.round()
                        || report.adopted().equals(block));
        return repeats && charters.isAgreed(earlier.statementOn(block), earlier.members())
                ? Optional.empty()
                : Optional.of("its block is not the one that members adopted in round " + earlier.round());
    }

    /** Unless all reports name the base, the plan is forced. Even then an honest log must hold it. */
    private Optional<String> flawInBase(Block block, List<LogReport> reports) {
        BlockHeader base = reports.getFirst().base();
        long naming =
                reports.stream().filter(report -> report.base().equals(base)).count();
        long below = reports.stream()
                .filter(report -> report.base().height() < base.height())
                .count();
        if (naming <= epoch.execution().faults() || naming + below < reports.size()) {
            return Optional.of("too few of the reports name the highest block");
        }
        if (block.header().equals(base)) {
            return Optional.empty();
        }
        Amendment amendment = block.amendment().orElseThrow();
        if (!block.equals(Block.recoveryAfter(base, amendment, block.nonces()))) {
            return Optional.of("its block does not follow the one that the reports name");
        }
        Committee orderers = amendment.terms().committee(Layer.ORDERING);
        if (Set.copyOf(block.nonces()).size() < orderers.quorum()
                || block.nonces().size() > orderers.size()) {
            return Optional.of("it needs one nonce from each of at least " + orderers.quorum() + " orderers");
        }
        return flawIn(amendment.charter());
    }
}
