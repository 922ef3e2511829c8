package granary.testbed.byzantine.storage;

import granary.protocol.batch.BatchCode;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.ClientMessage.Submit;
import granary.testbed.byzantine.plan.AttackIntensity;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.byzantine.support.ActionPacer;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import granary.testbed.byzantine.support.JunkTransactions;
import granary.testbed.byzantine.support.RogueDisperser;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills its lane with junk: thin batches for their fixed cost, and full ones for their bytes and signatures. Some flooders
 * work on the size of certificates instead. They send each holder another batch, or send a batch to so few honest holders
 * that it needs the {@link FloodingHolder}s' padded acknowledgements. A member floods its disperser as well. The junk is
 * truly signed, since a void batch would only get the lane suspended.
 */
public final class FloodingDisperser extends ByzantineBehaviour {
    /** Batches that stay unordered use up the lane's places at the holders, so one lane cannot do all of these at once. */
    private static final List<LieVariant> SPECIALITIES =
            List.of(LieVariant.FULL, LieVariant.BLOAT, LieVariant.FULL, LieVariant.SCATTER);

    private static final int BLOATED_PER_SECOND = 5;
    private static final int SCATTERED_PER_SECOND = 3;

    private final AttackIntensity intensity;
    private final RogueDisperser lane;
    private final ActionPacer own;
    private final ActionPacer shared;
    private @Nullable Bulk bulk;
    private boolean coding;

    private record Bulk(List<Bytes> transactions, RogueDisperser.Contents contents) {}

    public FloodingDisperser(AdversaryContext context, AttackIntensity intensity) {
        super(context);
        this.intensity = intensity;
        lane = new RogueDisperser(context);
        own = new ActionPacer(context.random());
        shared = new ActionPacer(context.random());
    }

    /** The variant that the flooder's tactic names, or else the one that falls to it among the flooders with a lane. */
    static LieVariant specialityOf(Principal flooder, AdversaryContext context) {
        return context.adversaryPlan()
                .tacticOf(flooder, Lie.FLOOD)
                .flatMap(Tactic::variant)
                .orElseGet(() -> SPECIALITIES.get(
                        Math.floorMod(flooders(context).toList().indexOf(flooder), SPECIALITIES.size())));
    }

    private static Stream<Principal> flooders(AdversaryContext context) {
        return context.adversaryPlan().tellersOf(Lie.FLOOD).stream().filter(context.genesis()::hasLane);
    }

    @Override
    public void tick() {
        LieVariant speciality = specialityOf(context.self(), context);
        own.advance(context, 1);
        shared.advance(
                context,
                flooders(context)
                        .filter(other -> specialityOf(other, context) == speciality)
                        .count());
        switch (speciality) {
            case BLOAT -> own.repeat(BLOATED_PER_SECOND, 1000, this::bloat);
            case SCATTER -> own.repeat(SCATTERED_PER_SECOND, 1000, this::scatter);
            case THIN, FULL, SUBMIT -> floodByQuantity();
            default -> {}
        }
    }

    private void floodByQuantity() {
        if (context.uses(LieVariant.THIN)) {
            own.repeat(intensity.thinBatchesPerSecond(), 1000, () -> disperse(thin()));
        }
        if (!context.uses(LieVariant.FULL) && !context.uses(LieVariant.SUBMIT)) {
            return;
        }
        shared.repeat(1, intensity.fullBatchMillis(), this::makeBulk);
        Bulk latest = bulk;
        if (latest == null) {
            makeBulk();
        } else if (context.uses(LieVariant.FULL)) {
            shared.repeat(intensity.copies(), intensity.fullBatchMillis(), () -> disperse(latest.contents()));
        } else {
            shared.repeat(intensity.copies(), intensity.fullBatchMillis(), () -> submit(latest));
        }
    }

    private RogueDisperser.Contents thin() {
        return RogueDisperser.Contents.of(context.code(), List.of(new JunkTransactions(context).transaction(0)));
    }

    private void disperse(RogueDisperser.Contents contents) {
        context.told();
        lane.disperse(contents);
    }

    private void bloat() {
        context.told();
        RogueDisperser.Cut cut = lane.cut(thin());
        List<NodeId> holders = lane.leastUsefulFirst(cut.signed().header().id());
        lane.send(
                cut,
                holders.stream().limit(context.genesis().storage().quorum()).toList());
    }

    private void scatter() {
        context.told();
        RogueDisperser.Contents contents = thin();
        context.genesis().storage().nodes().forEach(holder -> lane.send(lane.cut(contents), List.of(holder)));
    }

    private void makeBulk() {
        if (coding) {
            return;
        }
        coding = true;
        var junk = new JunkTransactions(context);
        BatchCode code = context.code();
        context.host()
                .workers()
                .runInBackground(
                        () -> {
                            List<Bytes> transactions = junk.fullBatch(intensity.transactionBytes());
                            return new Bulk(transactions, RogueDisperser.Contents.of(code, transactions));
                        },
                        made -> {
                            coding = false;
                            bulk = made;
                            if (context.uses(LieVariant.SUBMIT)) {
                                submit(made);
                            }
                        });
    }

    /** A disperser's lane has no reservation, and its honest members wait behind whatever it takes from this one, even as a guest. */
    private void submit(Bulk junk) {
        if (context.self() instanceof MemberId(int member)) {
            List<NodeId> dispersers = context.genesis().version() < ProtocolVersions.THIRD
                    ? context.genesis().disperserOf(member).stream().toList()
                    : context.genesis().dispersers();
            dispersers.stream().filter(context.host().network()::hasRoom).forEach(disperser -> {
                context.told();
                context.send(disperser, new Submit(junk.transactions()));
            });
        }
    }
}
