package granary.testbed.byzantine.execution;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.list.ListAnswer;
import granary.protocol.register.ProvenLeaves;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Entry;
import granary.protocol.state.PackedEntries;
import granary.protocol.state.ProvenEntry;
import granary.protocol.statement.BlockEntries;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.EntrySpan;
import granary.protocol.statement.FeedPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The ways to falsify a page of a feed, a statement, a list or a key log. Each leaves alone a page that is too short for it. */
public enum PageFalsification {
    DROP,
    INVENT,
    ALTER,
    CUT_START,
    CUT_END,
    /** One entry at a time, from whichever end the reader can check first. */
    DRIP,
    WITHHOLD;

    /** The paths are the true ones, so whatever is left of the truth still verifies. */
    public FeedPage in(FeedPage page, RandomGenerator random) {
        List<BlockEntries> single = page.blocks().stream()
                .flatMap(
                        block -> block.entries().stream().map(entry -> new BlockEntries(block.block(), List.of(entry))))
                .toList();
        List<BlockEntries> shown = in(single, 0, random, real -> {
            ProvenEntry proven = real.entries().getFirst();
            return new BlockEntries(
                    real.block(), List.of(new ProvenEntry(richer(proven.entry()), proven.index(), proven.path())));
        });
        return shown.equals(single) ? page : new FeedPage(page.member(), page.cursor(), shown, page.book());
    }

    /** Unless it only cuts, it then mends the hashes, so that nothing but the chain's proven end gives it away. */
    public EntryChainPage in(EntryChainPage page, RandomGenerator random) {
        List<Entry> shown = in(page.entries(), page.entries().size() - 1, random, PageFalsification::richer);
        var mended = new ArrayList<Entry>();
        for (Entry entry : shown) {
            mended.add(
                    mended.isEmpty() ? entry : rewritten(entry, mended.getLast().hash(), 0));
        }
        return new EntryChainPage(mended, page.later());
    }

    /** A page that is full already gets no invented entry, since it could not be sent. */
    public KeyLogPage in(KeyLogPage page, RandomGenerator random) {
        List<KeyUse> shown = in(page.uses().decode(), 0, random, PageFalsification::ofAnotherKey);
        return shown.size() > KeyLogPage.ENTRIES
                ? page
                : new KeyLogPage(page.before(), PackedUses.of(shown), page.later());
    }

    /** It falsifies the span's blocks, its slices, or the entries of one slice. */
    public EntrySpan in(EntrySpan span, RandomGenerator random) {
        List<BlockRecord> blocks = span.blocks();
        List<EntrySpan.Slice> slices = span.slices();
        switch (random.nextInt(3)) {
            case 0 -> blocks = in(blocks, 0, random, PageFalsification::withAnotherCount);
            case 1 -> slices = in(slices, 0, random, slice -> ALTER.in(slice, random));
            default -> slices = ALTER.in(slices, 0, random, slice -> in(slice, random));
        }
        try {
            return new EntrySpan(span.from(), blocks, span.path(), slices, span.seal());
        } catch (MalformedException tooLongToSend) {
            return span;
        }
    }

    public ProvenLeaves in(ProvenLeaves proven, RandomGenerator random) {
        List<ProvenLeaves.InSlot> shown = in(
                proven.leaves(),
                0,
                random,
                real -> new ProvenLeaves.InSlot(
                        real.slot(),
                        new RegisterLeaf(real.leaf().record().key(), real.leaf().record())));
        return shown.size() > ProvenLeaves.MAX_KEYS ? proven : new ProvenLeaves(shown, proven.path());
    }

    /** A list that loses keys also claims to have ended. */
    public ListAnswer in(ListAnswer answer, RandomGenerator random) {
        List<RecordKey> shown = in(answer.keys(), 0, random, _ -> new RecordKey.OfAccount(1L << 50));
        return new ListAnswer(shown, shown.size() < answer.keys().size() ? Optional.empty() : answer.next());
    }

    private EntrySpan.Slice in(EntrySpan.Slice slice, RandomGenerator random) {
        List<Entry> entries = IntStream.range(0, slice.entries().count())
                .mapToObj(slice.entries()::get)
                .toList();
        byte[] shown = new LayoutWriter()
                .each(in(entries, 0, random, PageFalsification::richer))
                .toArray();
        return new EntrySpan.Slice(new PackedEntries(Bytes.wrap(shown)), slice.path());
    }

    private static BlockRecord withAnotherCount(BlockRecord block) {
        return new BlockRecord(
                block.height(),
                block.block(),
                block.timeMillis(),
                block.results(),
                block.resultsRoot(),
                block.entries() == 0 ? 1 : 0,
                block.entriesRoot());
    }

    private static KeyUse ofAnotherKey(KeyUse use) {
        PaymentKey key = use.keys().getFirst();
        return new KeyUse(
                List.of(new PaymentKey(key.high() + 1, key.low())),
                use.fingerprint(),
                use.detail(),
                use.note(),
                use.transaction(),
                use.outcome(),
                use.height(),
                use.position(),
                use.timeMillis());
    }

    private <T> List<T> in(List<T> truth, int dripped, RandomGenerator random, UnaryOperator<T> altered) {
        if (truth.isEmpty()) {
            return truth;
        }
        var shown = new ArrayList<>(truth);
        int at = random.nextInt(truth.size());
        switch (this) {
            case DROP -> shown.remove(at);
            case INVENT -> shown.add(at + 1, altered.apply(truth.get(at)));
            case ALTER -> shown.set(at, altered.apply(truth.get(at)));
            case CUT_START -> shown.subList(0, at + 1).clear();
            case CUT_END -> shown.subList(at, shown.size()).clear();
            case DRIP -> {
                return List.of(truth.get(dripped));
            }
            case WITHHOLD -> shown.clear();
        }
        return shown;
    }

    private static Entry richer(Entry entry) {
        return rewritten(entry, entry.previous(), 1);
    }

    private static Entry rewritten(Entry entry, Hash previous, long gift) {
        return new Entry(
                previous,
                entry.account(),
                entry.member(),
                entry.sequence(),
                entry.height(),
                entry.timeMillis(),
                entry.position(),
                entry.transaction(),
                entry.step(),
                entry.kind(),
                entry.counterparty(),
                entry.amount() + gift,
                entry.heldAmount(),
                entry.balance() + gift,
                entry.held(),
                entry.reference());
    }
}
