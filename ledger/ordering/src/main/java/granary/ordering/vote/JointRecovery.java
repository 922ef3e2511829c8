package granary.ordering.vote;

import granary.ordering.chain.BlockTree;
import granary.ordering.chain.ChainReset;
import granary.ordering.chain.OrderingTable;
import granary.protocol.chain.ChainSegment;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.mark.StampRange;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.VoteMark.Stamp;
import granary.protocol.port.Writes;
import granary.protocol.verify.Verifier;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The way back when more than f orderers have lost data, so that none of them can take a fence. No node takes it by
 * itself: the operators stop every orderer, and exchange reports on their disks. A lie or a mistake here can fork ordering,
 * which may halt the ledger, but executors then still save at most one branch.
 *
 * <p><b>If more than f orderers are whole,</b> the others are fenced through H, the highest view of which any disk holds a
 * certificate.
 *
 * <ul>
 *   <li>Every quorum that ever voted has a whole orderer. It stored a block's notarization before it voted to finalize it,
 *       so no view above H was finalized. It also holds every block that it voted for, and the certificates that lead to it.
 *   <li>Through H the others sign nothing more, so whatever was decided there stands.
 *   <li>Above H they may vote anew. The votes that they forgot there are in no stored certificate, and went from every
 *       memory when the orderers stopped.
 * </ul>
 *
 * <p><b>With a {@link FinalitySurvey},</b> none need be whole. Every orderer goes to the survey's base, passes over all views
 * in which anybody can have voted, and fetches the blocks that it lacks from the executors.
 */
public final class JointRecovery {
    /**
     * A recovery after a survey passes over this many views. An idle ledger takes over half a year for them, so no
     * forgotten vote can conflict with a new one.
     */
    private static final long SKIPPED_VIEWS = 1 << 24;

    private JointRecovery() {}

    /**
     * What one stopped orderer's disk holds.
     *
     * @param whole whether it has lost nothing, or has since recovered all that it lost
     * @param marked the stamp in its vote mark. A recovery or a vote changes that, so the report fits only until then
     */
    public record Report(NodeId node, long certifiedView, boolean whole, Stamp marked) {
        /** Reads a stopped orderer's disk. One that has no vote mark must be given a {@link #freshStamp} first. */
        public static Report of(Epoch epoch, NodeId node, Disk disk, Stamp marked) {
            var tree = BlockTree.on(disk, epoch);
            long fence = OrderingTable.FENCE.number(disk);
            boolean hasRefilled = fence == 0
                    || (tree.chain().head().view() >= fence && tree.chain().missingBlocks() == 0);
            boolean knowsOfNoLoss = DiskHeader.isOn(disk, epoch, node)
                    && OrderingTable.LOSS.number(disk) == 0
                    && !VoteSigner.isFenceInDoubt(epoch, fence, OrderingTable.WATERMARK.number(disk));
            boolean whole = knowsOfNoLoss && StampRange.on(disk).admits(marked) && hasRefilled && !awaitsStart(marked);
            return new Report(node, tree.certificates().highestView(), whole, marked);
        }
    }

    /** Whether the reports allow a recovery. */
    public sealed interface Plan {
        /**
         * The orderers that it changes sign nothing more through the view.
         *
         * @param survey if there is one, every orderer goes to its base, even a whole one
         */
        record FenceThrough(long view, @Nullable FinalitySurvey survey) implements Plan {
            public boolean changes(Report orderer) {
                return survey != null || !orderer.whole();
            }
        }

        record Refused(String reason) implements Plan {}
    }

    /** Plans from the orderers' disks alone. */
    public static Plan plan(Committee orderers, List<Report> reports) {
        long whole = reports.stream().filter(Report::whole).count();
        return refusal(orderers, reports)
                .orElseGet(() -> whole > orderers.faults()
                        ? new Plan.FenceThrough(highestCertifiedView(reports), null)
                        : new Plan.Refused(
                                "only %d orderers are whole, and the others may have finalized a block that no disk holds. Run 'node survey'"
                                        .formatted(whole)));
    }

    /** The survey must have been made after the reports, and before any orderer started again. */
    public static Plan plan(Verifier verifier, List<Report> reports, FinalitySurvey survey) {
        ChainSegment base = survey.base();
        return refusal(verifier.epoch().ordering(), reports)
                .or(() -> survey.flaw(verifier).map(Plan.Refused::new))
                .orElseGet(() -> new Plan.FenceThrough(
                        Math.max(
                                        highestCertifiedView(reports),
                                        base == null ? 0 : base.last().view())
                                + SKIPPED_VIEWS,
                        survey));
    }

    private static Optional<Plan> refusal(Committee orderers, List<Report> reports) {
        List<NodeId> reported = reports.stream().map(Report::node).sorted().toList();
        if (!reported.equals(orderers.seated())) {
            return Optional.of(new Plan.Refused("it needs one report from each of the %d orderers, and has those of %s"
                    .formatted(orderers.seated().size(), reported)));
        }
        long newestEpoch = Epoch.numberOfView(highestCertifiedView(reports));
        List<NodeId> behind = reports.stream()
                .filter(report -> Epoch.numberOfView(report.certifiedView()) < newestEpoch)
                .map(Report::node)
                .sorted()
                .toList();
        if (!behind.isEmpty()) {
            return Optional.of(new Plan.Refused(
                    "%s reported from before epoch %d. Run them until they have entered it, and begin again"
                            .formatted(behind, newestEpoch)));
        }
        long whole = reports.stream().filter(Report::whole).count();
        if (whole >= orderers.quorum()) {
            List<NodeId> unsafe = reports.stream()
                    .filter(report -> awaitsStart(report.marked()))
                    .map(Report::node)
                    .sorted()
                    .toList();
            String first =
                    unsafe.isEmpty() ? "" : "Run 'node fence' on %s first, or they may vote twice. ".formatted(unsafe);
            return Optional.of(new Plan.Refused(
                    "%d orderers are whole, which is a quorum. %sStart them all, and the others will recover unaided"
                            .formatted(whole, first)));
        }
        return Optional.empty();
    }

    private static long highestCertifiedView(List<Report> reports) {
        return reports.stream().mapToLong(Report::certifiedView).max().orElseThrow();
    }

    /** A recovery that the operators gave up before the start may have set the fence too low. */
    private static boolean awaitsStart(Stamp marked) {
        return marked.count() == 0 && !marked.equals(Stamp.FIRST);
    }

    /**
     * Whether the disk or the mark shows a recovery, and the mark shows no run since. A new report abandons that
     * recovery, so the mark must first be given a {@link #freshStamp}. Otherwise a start would carry out its plan.
     */
    public static boolean isArmed(Disk disk, Stamp marked) {
        return awaitsStart(marked)
                && (marked.isOfRecovery()
                        || isArmed(disk)
                        || StampRange.on(disk).admits(marked));
    }

    /** Whether the disk has a recovery's stamp. The mark that vouches for it may be elsewhere just now. */
    public static boolean isArmed(Disk disk) {
        return StampRange.on(disk).latest().isOfRecovery();
    }

    /** Returns the writes after which no mark vouches for the disk. */
    public static Writes disarming(RandomGenerator random) {
        Stamp unmarked = freshStamp(random);
        return new StampRange(unmarked, unmarked).putIn(new Writes());
    }

    /** Returns a stamp that no disk admits yet. Its count is zero, which that of a running orderer never is. */
    public static Stamp freshStamp(RandomGenerator random) {
        return new Stamp(random.nextLong() & ~Stamp.RECOVERY_BIT, 0);
    }

    /** Whether the disk has taken the plan's writes and has not been used since, while the mark is still as reported. */
    public static boolean wasCutShort(Disk disk, Stamp marked, Report reported, Plan.FenceThrough plan) {
        return marked.equals(reported.marked())
                && StampRange.on(disk).latest().equals(stampAfter(marked, plan))
                && OrderingTable.LOSS.number(disk) == 0;
    }

    /** Returns a fresh stamp for the orderer's recovery. A second try after one that was cut short gets the same. */
    public static Stamp stampAfter(Stamp marked, Plan.FenceThrough plan) {
        LayoutWriter origin = new LayoutWriter().put(marked).i64(plan.view());
        return new Stamp(HashDomain.LEAF.hash(origin.toArray()).word0() | Stamp.RECOVERY_BIT, 0);
    }

    /**
     * Returns the writes for an orderer that the plan changes. They replace any higher fence, which it could never pass.
     *
     * @param fresh a stamp that no disk admits yet, to be written to the vote mark afterwards
     */
    public static Writes writes(Epoch epoch, NodeId node, Disk disk, Plan.FenceThrough plan, Stamp fresh) {
        Writes writes = DiskHeader.of(epoch, node).delete(OrderingTable.LOSS.key());
        FinalitySurvey survey = plan.survey();
        if (survey != null) {
            ChainReset.to(survey.base(), plan.view(), disk, writes);
        }
        return new StampRange(fresh, fresh).putIn(OrderingTable.FENCE.putNumber(writes, plan.view()));
    }
}
