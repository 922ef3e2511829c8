package granary.ordering.vote;

import granary.ordering.chain.BlockTree;
import granary.ordering.chain.HeldChain;
import granary.ordering.chain.OrderingTable;
import granary.protocol.chain.Vote;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.mark.StampRange;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.VoteMark.Stamp;
import granary.protocol.port.Writes;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/**
 * The way back when more than f orderers have lost data, so that none of them can take a fence. No node takes it by
 * itself: the operators stop every orderer, exchange reports on their disks, and fence those that have lost data through
 * H, the highest view of which any disk holds a certificate. <b>It is safe only if nobody lies.</b>
 *
 * <ul>
 *   <li>More than f orderers must be whole, so that every quorum that ever voted has one. It stored a block's
 *       notarization before it voted to finalize it, so no view above H was finalized. It also holds every block that it
 *       voted for, and the certificates that lead to it.
 *   <li>Through H the others sign nothing more, so whatever was decided there stands.
 *   <li>Above H they may vote anew. The votes that they forgot there are in no stored certificate, and went from every
 *       memory when the orderers stopped.
 * </ul>
 *
 * <p>With f or fewer whole, a {@link FinalitySurvey} of the other layers must take the place of the first rule.
 */
public final class JointRecovery {
    /** Is set in a recovery's stamp if the data or the mark showed a loss, so that cancelling it can record that again. */
    private static final long LOSS_BIT = 2;

    private JointRecovery() {}

    /**
     * What one stopped orderer's disk holds.
     *
     * @param whole whether it has lost nothing, or has since recovered all that it lost
     * @param vouched whether it lacks only its vote mark, and its operator has said that the data was never restored.
     *     It is fenced all the same
     * @param marked the stamp in its vote mark. A recovery or a vote changes that, so the report fits only until then
     */
    public record Report(
            NodeId node, long certifiedView, boolean whole, boolean vouched, Stamp marked, HeldChain held) {
        /** Reads a stopped orderer's disk. One that has no vote mark must be given a {@link #freshStamp} first. */
        public static Report of(Genesis genesis, NodeId node, Disk disk, Stamp marked) {
            return of(genesis, node, disk, marked, false);
        }

        /** The operator's word counts only if nothing on the disk or in the mark speaks against it. */
        public static Report of(Genesis genesis, NodeId node, Disk disk, Stamp marked, boolean operatorVouches) {
            var tree = BlockTree.on(disk, genesis);
            long fence = OrderingTable.FENCE.number(disk);
            boolean hasRefilled = fence == 0
                    || (tree.chain().head().view() >= fence && tree.chain().missingBlocks() == 0);
            boolean knowsOfNoLoss = DiskHeader.isOn(disk, genesis, node) && OrderingTable.LOSS.number(disk) == 0;
            StampRange stamps = StampRange.on(disk);
            boolean whole = knowsOfNoLoss && stamps.admits(marked) && hasRefilled && !awaitsStart(marked);
            // The fence of an abandoned recovery says nothing about the data, and must not keep it from the next one.
            boolean vouched = operatorVouches
                    && knowsOfNoLoss
                    && awaitsStart(marked)
                    && (hasRefilled || awaitsStart(stamps.latest()));
            return new Report(node, tree.certificates().highestView(), whole, vouched, marked, tree.held());
        }
    }

    /** Whether the reports allow a recovery. */
    public sealed interface Plan {
        /**
         * The orderers that it changes sign nothing more through the view.
         *
         * @param goesBack whether some disk holds a certificate above the view, which is given up
         * @param parentView after a survey, the view of the block that every later one must extend. Every orderer, even a
         *     whole one, then deletes that view's nullification, and its votes and certificates above the fence
         */
        record FenceThrough(long view, boolean goesBack, OptionalLong parentView) implements Plan {
            public boolean changes(Report orderer) {
                return parentView.isPresent() || !orderer.whole();
            }
        }

        record Refused(String reason) implements Plan {}
    }

    /** Plans from the orderers' disks alone. */
    public static Plan plan(Committee orderers, List<Report> reports) {
        return plan(
                orderers,
                reports,
                whole -> new Plan.Refused(
                        "only %d orderers are whole, and the others may have finalized a block that no disk holds. Run 'node survey'"
                                .formatted(whole)));
    }

    /** The survey must have been made after the reports, and before any orderer started again. */
    public static Plan plan(Genesis genesis, List<Report> reports, FinalitySurvey survey) {
        return plan(genesis.ordering(), reports, _ -> survey.judge(genesis, reports));
    }

    private static Plan plan(Committee orderers, List<Report> reports, LongFunction<Plan> withFewWhole) {
        List<NodeId> reported = reports.stream().map(Report::node).sorted().toList();
        if (!reported.equals(orderers.nodes())) {
            return new Plan.Refused("it needs one report from each of the %d orderers, and has those of %s"
                    .formatted(orderers.size(), reported));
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
            return new Plan.Refused(
                    "%d orderers are whole, which is a quorum. %sStart them all, and the others will recover unaided"
                            .formatted(whole, first));
        }
        return whole > orderers.faults()
                ? new Plan.FenceThrough(highestCertifiedView(reports), false, OptionalLong.empty())
                : withFewWhole.apply(whole);
    }

    static long highestCertifiedView(List<Report> reports) {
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

    /** Returns the writes after which no mark vouches for the disk, nor can an operator who could not before the recovery. */
    public static Writes disarming(Disk disk, RandomGenerator random) {
        Stamp unmarked = freshStamp(random);
        Writes writes = new StampRange(unmarked, unmarked).putIn(new Writes());
        return hidesLoss(disk) ? OrderingTable.LOSS.putNumber(writes, 1) : writes;
    }

    private static boolean hidesLoss(Disk disk) {
        return isArmed(disk) && (StampRange.on(disk).latest().incarnation() & LOSS_BIT) != 0;
    }

    /** Returns a stamp that no disk admits yet. Its count is zero, which that of a running orderer never is. */
    public static Stamp freshStamp(RandomGenerator random) {
        return new Stamp(random.nextLong() & ~Stamp.RECOVERY_BIT, 0);
    }

    /** Whether the disk has taken the plan's writes and has not been used since, while the mark is still as reported. */
    public static boolean wasCutShort(Disk disk, Stamp marked, Report reported, Plan.FenceThrough plan) {
        return marked.equals(reported.marked())
                && StampRange.on(disk).latest().equals(stampAfter(marked, plan, hidesLoss(disk)))
                && OrderingTable.LOSS.number(disk) == 0;
    }

    /** Returns a fresh stamp for the orderer's recovery. A second try after one that was cut short gets the same. */
    public static Stamp stampAfter(Genesis genesis, Disk disk, Report reported, Plan.FenceThrough plan) {
        if (wasCutShort(disk, reported.marked(), reported, plan)) {
            return StampRange.on(disk).latest();
        }
        Report atBest = Report.of(genesis, reported.node(), disk, reported.marked(), true);
        return stampAfter(reported.marked(), plan, hidesLoss(disk) || !(atBest.whole() || atBest.vouched()));
    }

    private static Stamp stampAfter(Stamp marked, Plan.FenceThrough plan, boolean afterLoss) {
        LayoutWriter origin = new LayoutWriter()
                .put(marked)
                .i64(plan.view())
                .i64(plan.parentView().orElse(-1));
        long incarnation = HashDomain.LEAF.hash(origin.toArray()).word0() | Stamp.RECOVERY_BIT;
        return new Stamp(afterLoss ? incarnation | LOSS_BIT : incarnation & ~LOSS_BIT, 0);
    }

    /**
     * Returns the writes for an orderer that the plan changes. They replace any higher fence, which it could never pass.
     *
     * @param fresh a stamp that no disk admits yet, to be written to the vote mark afterwards
     */
    public static Writes writes(Genesis genesis, NodeId node, Plan.FenceThrough plan, Stamp fresh) {
        Writes writes = DiskHeader.of(genesis, node).delete(OrderingTable.LOSS.key());
        if (plan.parentView().isPresent()) {
            long parentView = plan.parentView().getAsLong();
            if (parentView > 0) {
                // A vote at or below the fence is never sent again, so the nullification cannot be made anew.
                writes.delete(OrderingTable.CERTIFICATES.key(parentView, Vote.toNullify(parentView)));
            }
            for (OrderingTable table : List.of(OrderingTable.VOTES, OrderingTable.CERTIFICATES)) {
                writes.deleteRange(table.key(plan.view() + 1), table.key(Long.MAX_VALUE));
            }
        }
        return new StampRange(fresh, fresh).putIn(OrderingTable.FENCE.putNumber(writes, plan.view()));
    }
}
