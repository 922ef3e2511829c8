package granary.protocol.verify;

import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Handover;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.OpeningAccountsDigest;
import granary.protocol.genesis.Terms;
import granary.protocol.genesis.Timing;
import java.util.List;
import java.util.stream.Stream;

/** An epoch after the first. Only verifying its handover makes one. */
public final class CharteredEpoch extends Epoch {
    private final Genesis genesis;
    private final Handover handover;
    private final Terms terms;
    private final Terms predecessors;
    private final Hash charterHash;
    private final List<Epoch> history;
    private final int handoverBytes;

    CharteredEpoch(Epoch previous, Handover handover) {
        this(previous, handover, handover.charter().terms());
    }

    private CharteredEpoch(Epoch previous, Handover handover, Terms terms) {
        super(terms.members(), terms.committees(), terms.capacity());
        this.genesis = previous.genesis();
        this.handover = handover;
        this.terms = terms;
        // Nobody signs ready for a recovery, so earlier leavers may still have the only copy of some data.
        // Orderers need none of theirs, since they take the chain from the executors.
        predecessors = handover.block().isOfRecovery()
                ? previous.predecessors().withCommittee(previous.ordering())
                : previous.terms();
        handoverBytes = bytesOfHandoversTo(previous) + handover.encode().length;
        charterHash = handover.charter().hash();
        history = Stream.concat(previous.history().stream(), Stream.of(this)).toList();
    }

    /** The header of the epoch's opening block, or of block 0. */
    public static BlockHeader openingOf(Epoch epoch) {
        return epoch instanceof CharteredEpoch later ? later.handover.header() : BlockHeader.first(epoch);
    }

    /** The handovers that lead from genesis to the epoch, in order. */
    public static List<Handover> handoversTo(Epoch epoch) {
        return epoch.history().stream()
                .skip(1)
                .map(later -> ((CharteredEpoch) later).handover)
                .toList();
    }

    /** The length of those handovers together, when they are encoded. */
    public static int bytesOfHandoversTo(Epoch epoch) {
        return epoch instanceof CharteredEpoch later ? later.handoverBytes : 0;
    }

    public Handover handover() {
        return handover;
    }

    @Override
    public long number() {
        return handover.epoch();
    }

    @Override
    public int version() {
        return terms.version();
    }

    @Override
    public Hash charterHash() {
        return charterHash;
    }

    @Override
    public Terms terms() {
        return terms;
    }

    @Override
    public Terms predecessors() {
        return predecessors;
    }

    @Override
    public Start start() {
        return new Start(handover.header().height(), handover.header().timeMillis());
    }

    @Override
    public List<Epoch> history() {
        return history;
    }

    @Override
    public Genesis genesis() {
        return genesis;
    }

    @Override
    public Hash network() {
        return genesis.network();
    }

    @Override
    public String name() {
        return genesis.name();
    }

    @Override
    public long createdMillis() {
        return genesis.createdMillis();
    }

    @Override
    public Timing timing() {
        return genesis.timing();
    }

    @Override
    public OpeningAccountsDigest accounts() {
        return genesis.accounts();
    }
}
