package granary.testbed.byzantine.storage;

import granary.protocol.batch.BatchCode;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.testbed.byzantine.plan.AttackIntensity;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import granary.testbed.byzantine.support.InterceptorChain;
import granary.testbed.byzantine.support.JunkTransactions;
import granary.testbed.byzantine.support.RogueDisperser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts as many batches with the holders as they will take, in such a way that none can be ordered yet, and makes them
 * all fit to be ordered at the same moment as every other hoarder. Either each batch is one acknowledgement short of a
 * quorum until then, or it is certified at once and dated for then.
 */
public final class HoardingDisperser extends ByzantineBehaviour {
    /** Holders take no batch that is dated more than five seconds after the last block that they know of. */
    private static final long MAX_POSTDATING_MILLIS = 3500;

    /** One would complete the quorum. The others are in case that one is slow. */
    private static final int LAST_HOLDERS = 3;

    private final AttackIntensity intensity;
    private final RogueDisperser lane;
    private final List<Runnable> releases = new ArrayList<>();
    private RogueDisperser.@Nullable Contents junk;
    private long releaseMillis;
    private int hoarded;

    public HoardingDisperser(AdversaryContext context, AttackIntensity intensity) {
        super(context);
        this.intensity = intensity;
        lane = new RogueDisperser(context);
    }

    /** By the wall clock, on which the hoarders agree. */
    static long nextReleaseMillis(AdversaryContext context) {
        long periodMillis = Math.max(1, context.share(context.genesis().timing().batchLifetimeMillis()));
        return (context.wallMillis() / periodMillis + 1) * periodMillis;
    }

    @Override
    public void tick() {
        long nowMillis = context.wallMillis();
        if (nowMillis >= releaseMillis) {
            onEnd();
            releaseMillis = nextReleaseMillis(context);
            var maker = new JunkTransactions(context);
            BatchCode code = context.code();
            context.host()
                    .workers()
                    .runInBackground(
                            () -> RogueDisperser.Contents.of(code, maker.fullBatch(intensity.transactionBytes())),
                            made -> junk = made);
        }
        RogueDisperser.Contents contents = junk;
        List<Principal> hoarders = context.adversaryPlan().tellersOf(Lie.HOARD).stream()
                .filter(context.genesis()::hasLane)
                .toList();
        int rank = hoarders.indexOf(context.self());
        LieVariant variant = context.variant(rank, Lie.HOARD.variants());
        if (variant == LieVariant.THIN) {
            if (nowMillis / context.genesis().timing().tickMillis() % hoarders.size() == rank) {
                hoardThin(hoarders.size());
            }
        } else if (contents != null && hoarded < intensity.hoardedBatches()) {
            if (variant == LieVariant.ONE_SHORT) {
                keepOneShort(lane.cut(contents));
            } else if (releaseMillis - nowMillis <= MAX_POSTDATING_MILLIS) {
                hoard(
                        lane.cut(contents, releaseMillis - hoarded),
                        context.genesis().storage().nodes());
            }
        }
    }

    /**
     * A holder signs apart for each of the batches that one lane sends in a tick. So if the hoarders take the ticks in turn,
     * every batch needs a quorum of signatures of its own in the certificate, and it weighs next to nothing.
     */
    private void hoardThin(int hoarders) {
        var thin = RogueDisperser.Contents.of(context.code(), List.of(new JunkTransactions(context).transaction(0)));
        // One for each tick since its last turn keeps it within the quota of thin batches.
        long due = Math.ceilDiv(
                hoarders * InterceptorChain.TICK_MILLIS,
                context.genesis().timing().tickMillis());
        for (; due > 0 && hoarded < intensity.hoardedBatches(); due--) {
            keepOneShort(lane.cut(thin));
        }
    }

    @Override
    public void onEnd() {
        releases.forEach(Runnable::run);
        releases.clear();
        hoarded = 0;
    }

    /** Holders that hoard keep their acknowledgements back, so they count for nothing until the release. */
    private void keepOneShort(RogueDisperser.Cut cut) {
        Map<Boolean, List<NodeId>> holders = lane
                .leastUsefulFirst(cut.signed().header().id())
                .stream()
                .collect(Collectors.partitioningBy(context::isAccomplice));
        List<NodeId> others = Objects.requireNonNull(holders.get(false));
        int oneShort = context.genesis().storage().quorum() - 1;
        hoard(
                cut,
                Stream.concat(
                                Objects.requireNonNull(holders.get(true)).stream(),
                                others.stream().limit(oneShort))
                        .toList());
        releases.add(() -> lane.send(
                cut, others.stream().skip(oneShort).limit(LAST_HOLDERS).toList()));
    }

    private void hoard(RogueDisperser.Cut cut, List<NodeId> holders) {
        context.told();
        hoarded++;
        lane.send(cut, holders);
    }
}
