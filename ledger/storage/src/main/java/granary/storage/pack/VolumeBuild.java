package granary.storage.pack;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.follow.BlockDescent;
import granary.protocol.genesis.Volumes;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.HostScope;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.stripe.DecodedStripe;
import granary.storage.store.BatchKey;
import granary.storage.store.StorageTable;
import granary.storage.store.StoredPiece;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to make a volume's files. It cuts the blocks into stripes as they come, gathers each stripe's pieces, and has a
 * {@link PackWriter} write them in order.
 */
final class VolumeBuild {
    /** The stripes whose pieces may be gathered at once, so that fetching, rebuilding and writing overlap. */
    private static final int OPEN_STRIPES = 4;

    /** What all the builds of a node share. */
    record Parts(
            Host host,
            Disk disk,
            Volumes volumes,
            Packs packs,
            VolumeCatalogue catalogue,
            BlockDescent blocks,
            PieceSource peers,
            StripeRebuilder stripes,
            PackingPace pace) {}

    /** Which branch a build is of, where a recovery has its base in the volume. */
    enum Branch {
        /** The node has no files of another branch for this volume. */
        ONLY,

        /** The build is run for its proof file, so it publishes that even below the floor, which release 0.5.0 left above the base. */
        OLD,

        /**
         * Each piece is synced to the database too. The old files may have its only copy, and cannot be read with any of the new ones, as
         * they would be after a crash between two replacements.
         */
        NEW
    }

    /** What this node has of each of a stripe's batches, and what its old pack has in their places if any is lacking. */
    private record Own(List<StoredPiece> holdings, Map<BatchHeader, PieceSource.Unproven> unproven) {}

    private static final class OpenStripe {
        final Stripe stripe;

        @Nullable
        StripeShare share;

        OpenStripe(Stripe stripe) {
            this.stripe = stripe;
        }
    }

    private final Parts parts;
    private final long volume;
    private final Consumer<PackWriter.Outcome> ended;
    private final HostScope scope;
    private final Host host;
    private final PackWriter writer;
    private final boolean withManifests;
    private final Branch branch;

    /** The blocks that have come and are in no stripe yet, lowest first. */
    private final Deque<Block> uncut = new ArrayDeque<>();

    private final Deque<OpenStripe> open = new ArrayDeque<>();
    private BlockDescent.Anchor next;
    private long uncutBytes;
    private long writtenBlocks;
    private long writtenStripes;
    private long writtenBytes;
    private long advancedMillis;
    private boolean fetching;
    private boolean writing;
    private boolean inTask;
    private boolean abandoned;

    /** The anchor is the volume's last block, or one above it. */
    VolumeBuild(
            Parts parts, long volume, BlockDescent.Anchor anchor, Branch branch, Consumer<PackWriter.Outcome> ended) {
        this.branch = branch;
        this.parts = parts;
        this.volume = volume;
        this.ended = ended;
        next = anchor;
        scope = new HostScope(parts.host());
        host = scope.host();
        writer = new PackWriter(parts.packs(), volume);
        withManifests = parts.packs().haveManifests();
    }

    long volume() {
        return volume;
    }

    boolean makesManifests() {
        return withManifests;
    }

    long writtenBlocks() {
        return writtenBlocks;
    }

    /** For how long the build has waited for blocks or pieces that have not come. */
    long stalledMillis() {
        return writing || inTask ? 0 : host.clock().steadyMillis() - advancedMillis;
    }

    /** Does whatever can be done next. */
    void advance() {
        advancedMillis = host.clock().steadyMillis();
        long firstHeight = parts.volumes().firstHeight(volume);
        boolean hasAllBlocks = next.height() < firstHeight;
        while (open.size() < OPEN_STRIPES
                && (uncutBytes >= DecodedStripe.FULL_BYTES || (hasAllBlocks && !uncut.isEmpty()))) {
            gather(cutStripe());
        }
        if (!fetching && !hasAllBlocks && uncutBytes < DecodedStripe.FULL_BYTES) {
            fetching = true;
            parts.blocks().fetch(next, firstHeight, this::onBlocks);
        }
        StripeShare share = open.isEmpty() ? null : open.element().share;
        if (!writing && share != null) {
            write(open.element().stripe, share);
        } else if (!writing && hasAllBlocks && open.isEmpty()) {
            step(writer::sync, this::check);
        }
    }

    /** Ends the build as soon as its writer is idle. */
    void abandon() {
        abandoned = true;
        if (!inTask) {
            end(PackWriter.Outcome.ABANDONED);
        }
    }

    private void onBlocks(List<Block> blocks) {
        fetching = false;
        next = BlockDescent.Anchor.parentOf(blocks.getFirst().header());
        for (Block block : blocks.reversed()) {
            if (parts.volumes().of(block.height()) == volume) {
                uncut.addFirst(block);
                uncutBytes += Stripe.bytesOf(block);
            }
        }
        advance();
    }

    private Stripe cutStripe() {
        var blocks = new ArrayList<Block>();
        long bytes = 0;
        while (bytes < DecodedStripe.FULL_BYTES && !uncut.isEmpty()) {
            blocks.add(uncut.removeLast());
            bytes += Stripe.bytesOf(blocks.getLast());
        }
        uncutBytes -= bytes;
        return new Stripe(blocks.reversed());
    }

    private void gather(Stripe stripe) {
        var opened = new OpenStripe(stripe);
        open.add(opened);
        Consumer<StripeShare> done = share -> save(share, () -> {
            opened.share = share;
            advance();
        });
        if (withManifests) {
            parts.peers()
                    .whenUncrowded(
                            stripe.blocks().stream().mapToLong(Stripe::bytesOf).sum(),
                            () -> parts.stripes().rebuild(stripe, this::ownPieces, done));
        } else {
            host.workers()
                    .runInBackground(
                            () -> ownHoldings(stripe),
                            own -> obtainRest(stripe, own, all -> done.accept(new StripeShare(all))));
        }
    }

    private void save(StripeShare share, Runnable then) {
        if (branch != Branch.NEW) {
            then.run();
            return;
        }
        var writes = new Writes();
        share.holdings().stream()
                .filter(holding -> !holding.pieces().isEmpty())
                .forEach(holding -> holding.putIn(writes));
        parts.disk().sync(writes, () -> host.clock().after(0, then));
    }

    /** Runs as a task. */
    private List<Piece> ownPieces(BatchHeader header) {
        try (PackReader reader = parts.packs().reader()) {
            return ownPieces(reader, reader.head(volume), header);
        }
    }

    private List<Piece> ownPieces(PackReader reader, @Nullable PackHead old, BatchHeader header) {
        BatchKey key = BatchKey.of(header);
        List<Piece> pieces = old == null ? List.of() : reader.findIn(old, key);
        byte[] stored = pieces.isEmpty() ? parts.disk().salvage(StorageTable.PIECES.key(key)) : null;
        return stored == null
                ? pieces
                : UnreadableDataException.decodeStored(stored, StoredPiece::read)
                        .pieces();
    }

    /** Runs as a task. */
    private Own ownHoldings(Stripe stripe) {
        try (PackReader reader = parts.packs().reader()) {
            PackHead old = reader.head(volume);
            List<StoredPiece> holdings = stripe.batches().stream()
                    .map(header -> new StoredPiece(header, ownPieces(reader, old, header)))
                    .toList();
            boolean lacksAny =
                    holdings.stream().anyMatch(holding -> holding.pieces().isEmpty());
            return new Own(holdings, old != null && lacksAny ? reader.unprovenIn(old, stripe) : Map.of());
        }
    }

    /** Nobody promised to keep a batch that was ordered outside its lifetime, so that is not asked for. */
    private void obtainRest(Stripe stripe, Own own, Consumer<List<StoredPiece>> done) {
        var wanted = new LinkedHashMap<Integer, PieceSource.Wanted>();
        int number = 0;
        for (Block block : stripe.blocks()) {
            for (int place = 0; place < block.certificate().batches().size(); place++, number++) {
                StoredPiece holding = own.holdings().get(number);
                if (holding.pieces().isEmpty()
                        && holding.header().mayBeOrderedAt(block.header().timeMillis())) {
                    wanted.put(
                            number,
                            new PieceSource.Wanted(block, place, own.unproven().get(holding.header())));
                }
            }
        }
        if (wanted.isEmpty()) {
            done.accept(own.holdings());
            return;
        }
        parts.peers().obtain(List.copyOf(wanted.values()), obtained -> {
            var all = new ArrayList<>(own.holdings());
            Iterator<StoredPiece> each = obtained.iterator();
            wanted.keySet().forEach(at -> all.set(at, each.next()));
            done.accept(all);
        });
    }

    private void write(Stripe stripe, StripeShare share) {
        long bytes = stripe.blocks().stream().mapToLong(Block::bytes).sum()
                + share.holdings().stream().mapToLong(StoredPiece::pieceBytes).sum();
        step(() -> writer.append(stripe, share), () -> {
            writtenBlocks += stripe.blocks().size();
            writtenBytes += bytes;
            writtenStripes++;
            host.clock().after(parts.pace().restMillis(stripe.blocks().size(), bytes), () -> {
                writing = false;
                open.remove();
                advance();
            });
        });
    }

    private void check() {
        step(writer::checkNext, () -> {
            if (writer.isChecked()) {
                step(() -> writer.publish(mayLackProofs()), () -> end(PackWriter.Outcome.DONE));
            } else {
                host.clock()
                        .after(
                                parts.pace().restMillis(writtenBlocks / writtenStripes, writtenBytes / writtenStripes),
                                this::check);
            }
        });
    }

    private boolean mayLackProofs() {
        return branch != Branch.OLD && volume < parts.catalogue().floor();
    }

    private void step(Supplier<PackWriter.Outcome> task, Runnable then) {
        writing = true;
        inTask = true;
        host.workers().runInBackground(task, outcome -> {
            inTask = false;
            if (outcome == PackWriter.Outcome.DONE && !abandoned) {
                then.run();
            } else {
                end(outcome);
            }
        });
    }

    private void end(PackWriter.Outcome outcome) {
        inTask = true;
        scope.close();
        parts.blocks().cancel();
        parts.peers().cancelAll();
        parts.stripes().cancelAll();
        parts.host()
                .workers()
                .runInBackground(writer::close, _ -> ended.accept(abandoned ? PackWriter.Outcome.ABANDONED : outcome));
    }
}
