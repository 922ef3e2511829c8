package granary.storage.pack;

import granary.protocol.chain.BlockHeader;
import granary.protocol.follow.BlockDescent;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Writes;
import granary.protocol.stripe.StripeReader;
import granary.protocol.verify.Verifier;
import granary.protocol.volume.BackgroundPace;
import granary.protocol.volume.FileScrubber;
import granary.protocol.volume.RepairProgress;
import granary.storage.pack.VolumeBuild.Branch;
import granary.storage.store.PieceIndex;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds the files of one closed volume after another, newest first, and scrubs those that exist. The order gives every build
 * its anchor: the pack above names the volume's last block, and the newest volume lies just below a sealed block.
 * A volume that cannot be built waits until the others have had their turn.
 *
 * <p>A forced recovery may have its base in a volume whose proofs are pruned. The batches that it keeps are then only in the stripes of the
 * old branch. So the old volume is built once more, which restores its proof file, and every repair can get those pieces in the usual way.
 */
public final class VolumePacker {
    /** How often an idle packer looks for a volume to build. */
    private static final long REVIEW_MILLIS = 250;

    /** The wait after a volume could not be written. It doubles with each failure in a row. */
    private static final long LEAST_RETRY_MILLIS = 1000;

    /** The longest wait after a volume could not be written. */
    private static final long MOST_RETRY_MILLIS = 30_000;

    /** A build that gets nothing for this long gives way to other volumes. The time doubles with each that does, so a slow one ends. */
    private static final long LEAST_STALL_MILLIS = 15_000;

    /** The longest that a build which gets nothing keeps other volumes waiting. */
    private static final long MOST_STALL_MILLIS = 600_000;

    private final Host host;
    private final VolumeBuild.Parts parts;
    private final VolumeCatalogue catalogue;
    private final PackLinker linker;
    private final BlockDescent linkingBlocks;
    private final PackedPieceSweeper sweeper;
    private final FileScrubber scrubber;
    private final RepairProgress progress;
    private @Nullable VolumeBuild build;
    private PackWriter.Outcome lastOutcome = PackWriter.Outcome.DONE;
    private int reopeningsAtBegin;
    private boolean started;
    private boolean hasSweptAll;
    private boolean busy;

    /** Whether the last build was of an old branch. It takes turns with the others, since it fails once the peers have replaced their packs. */
    private boolean ofOldBranch;

    private boolean hadWork;
    private long packFromMillis = Long.MIN_VALUE;
    private long retryFromMillis = Long.MIN_VALUE;
    private long retryMillis = LEAST_RETRY_MILLIS;
    private long stallMillis = LEAST_STALL_MILLIS;
    private NumberRanges postponed = NumberRanges.EMPTY;

    /** The supplier gives the highest block that the node knows to be sealed. */
    public VolumePacker(
            NodeIdentity identity,
            Host host,
            BackgroundPace pace,
            Disk disk,
            Packs packs,
            VolumeCatalogue catalogue,
            PieceIndex index,
            PieceSource peers,
            Supplier<BlockHeader> sealed) {
        this.host = host;
        this.catalogue = catalogue;
        parts = new VolumeBuild.Parts(
                host,
                disk,
                identity.genesis().volumes(),
                packs,
                catalogue,
                new BlockDescent(identity, host),
                peers,
                new StripeRebuilder(identity.verifier(), host, packs),
                new PackingPace(identity.genesis(), catalogue, host));
        sweeper = new PackedPieceSweeper(host, disk, packs, catalogue, index);
        progress = new RepairProgress(host, "volumes");
        var inventory =
                new PackInventory(packs.network, packs.seat, catalogue::closed, _ -> true, catalogue::firstWith);
        scrubber = new FileScrubber(host, pace, disk, inventory, catalogue::report);
        linkingBlocks = new BlockDescent(identity, host);
        linker = new PackLinker(parts, inventory, linkingBlocks, sealed, () -> {
            hasSweptAll = false;
            review();
        });
    }

    /** Call this when the node starts, and whenever a volume may have closed. A ledger without one needs no timer. */
    public void wake() {
        if (!started && (catalogue.closed() > 0 || !parts.packs().spare().isEmpty())) {
            started = true;
            scrubber.start();
            host.clock().every(REVIEW_MILLIS, this::review);
        }
        if (started) {
            review();
        }
    }

    public void enter(Verifier next) {
        parts.blocks().enter(next.epoch());
        linkingBlocks.enter(next.epoch());
        parts.stripes().enter(next);
        if (!parts.packs().haveManifests()
                && StripeReader.prunableAfterMillis(next.epoch()).isPresent()) {
            catalogue.requireManifests();
        }
    }

    public void connected(Peer peer) {
        parts.blocks().connected(peer);
        linkingBlocks.connected(peer);
        parts.stripes().connected(peer);
    }

    public void receive(Peer sender, ChainMessage.Ancestors answer) {
        parts.blocks().receive(sender, answer);
        linkingBlocks.receive(sender, answer);
    }

    public void receive(Peer sender, StorageMessage.PiecesAnswer answer) {
        parts.stripes().receive(sender, answer);
        if (answer instanceof StorageMessage.ShardPart part) {
            parts.blocks().receive(sender, part);
            linkingBlocks.receive(sender, part);
        }
    }

    /** Whether the node has read all its files since it started, and linked them to the chain. */
    public boolean hasReadFiles() {
        return scrubber.hasReadAll() && catalogue.toLink().isEmpty();
    }

    /** Whether the node is known to lack a closed volume with a block up to this height. */
    public boolean lacksVolumeThrough(long height) {
        return catalogue.lacking().ceiling(0) <= parts.volumes().of(height);
    }

    /**
     * Whether the ledger has never pruned, or the node has the packs of all the volumes that end below this height. The pieces in the
     * database are no substitute, since only a pack has a share of the blocks, which the orderers may have deleted.
     */
    public boolean hasPrunableBlocksBelow(long height) {
        return !parts.packs().haveManifests()
                || NumberRanges.of(0, parts.volumes().of(height))
                        .minus(catalogue.sound())
                        .isEmpty();
    }

    /** Says for an operator what keeps the closed volumes from being intact and packed. It is empty if nothing does. */
    public String detail() {
        var words = new ArrayList<String>();
        if (!catalogue.lacking().isEmpty()) {
            measure();
            words.add(progress.describe());
        } else if (catalogue.unpacked().size() > 2
                || (lastOutcome != PackWriter.Outcome.DONE
                        && !catalogue.unpacked().isEmpty())) {
            words.add("has " + catalogue.unpacked().size() + " of its volumes left to pack");
        } else if (!catalogue.withoutManifests().isEmpty()) {
            words.add("has " + catalogue.withoutManifests().size() + " of its volumes left to compute manifests for");
        }
        if (!catalogue.wrong().isEmpty()) {
            words.add("the files of volume " + catalogue.wrong().last()
                    + " have wrong contents, and are rebuilt once they are moved away");
        }
        switch (lastOutcome) {
            case NO_ROOM -> words.add("its disk has no room for a pack");
            case UNAVAILABLE -> words.add("a pack or proof file cannot be opened, and is kept; its log says why");
            case TORN -> words.add("its disk did not keep the last pack that it was given");
            case WRONG -> words.add("its last pack did not match the chain, so nothing was deleted");
            case DONE, ABANDONED -> {}
        }
        return String.join("; ", words);
    }

    private void review() {
        catalogue.save();
        if (build != null && isAnchorStale()) {
            build.abandon();
        } else if (build != null
                && build.stalledMillis() > stallMillis
                && catalogue.toBuild().plus(catalogue.toLink()).size()
                                + catalogue.pathless().size()
                        > 1) {
            stallMillis = Math.min(2 * stallMillis, MOST_STALL_MILLIS);
            build.abandon();
        }
        measure();
        linker.review(postponed);
        long nowMillis = host.clock().steadyMillis();
        NumberRanges waiting = catalogue.toBuild();
        if (!hadWork && !waiting.isEmpty()) {
            packFromMillis = nowMillis + parts.pace().firstWaitMillis();
            stallMillis = LEAST_STALL_MILLIS;
        }
        hadWork = !waiting.isEmpty();
        if (scrubber.hasListedAll() && !hadWork && catalogue.toLink().isEmpty() && !hasSweptAll) {
            // The last incarnation may have died between publishing a pack and deleting its pieces.
            hasSweptAll = true;
            sweeper.sweepNewestRun();
        }
        if (!scrubber.hasListedAll() || busy || nowMillis < retryFromMillis) {
            return;
        }
        ofOldBranch = !ofOldBranch && !catalogue.pathless().isEmpty();
        if (ofOldBranch) {
            begin(catalogue.pathless().last());
        } else if (!buildable().isEmpty()
                && (nowMillis >= packFromMillis || !catalogue.lacking().isEmpty())) {
            busy = true;
            long volume = nextVolume();
            // A file must not outlive the record that its volume is closed and that the database has those before it.
            parts.disk().sync(new Writes(), () -> beginIfStillNewest(volume));
        }
    }

    /** A volume waits until its own files and those above it have been compared with the chain. */
    private NumberRanges buildable() {
        return catalogue.toBuild().minus(catalogue.toLink()).minus(NumberRanges.of(0, linker.nextVolume()));
    }

    private long nextVolume() {
        if (buildable().minus(postponed).isEmpty()) {
            postponed = NumberRanges.EMPTY;
        }
        NumberRanges due = buildable().minus(postponed);
        NumberRanges urgent = due.within(catalogue.lacking().plus(catalogue.unpacked()));
        return (urgent.isEmpty() ? due : urgent).last();
    }

    private boolean isAnchorStale() {
        return catalogue.reopenings() != reopeningsAtBegin;
    }

    private void measure() {
        NumberRanges lacking = catalogue.lacking();
        long doneBlocks = build != null && lacking.contains(build.volume()) ? build.writtenBlocks() : 0;
        progress.update(lacking.size(), lacking.size() * parts.volumes().blocks() - doneBlocks);
        host.monitor().gauge("volumes_unpacked", catalogue.unpacked().size());
        host.monitor()
                .gauge("volumes_without_manifests", catalogue.withoutManifests().size());
    }

    /** After a jump, the sealed block may lie years above the volume. */
    private void beginIfStillNewest(long volume) {
        busy = false;
        if (volume == nextVolume()) {
            begin(volume);
        }
    }

    private void begin(long volume) {
        busy = true;
        reopeningsAtBegin = catalogue.reopenings();
        host.workers().runInBackground(linker.startOf(volume), start -> {
            catalogue.report(start.findings());
            Optional<BlockDescent.Anchor> anchor = ofOldBranch ? start.givenUp() : start.anchor();
            busy = anchor.isPresent() && (ofOldBranch || catalogue.toBuild().contains(volume));
            if (busy) {
                Branch branch = ofOldBranch ? Branch.OLD : start.givenUp().isPresent() ? Branch.NEW : Branch.ONLY;
                build = new VolumeBuild(
                        parts, volume, anchor.orElseThrow(), branch, outcome -> onEnded(volume, outcome));
                build.advance();
            } else if (ofOldBranch) {
                catalogue.forgetPathless(volume);
            }
        });
    }

    private void onEnded(long volume, PackWriter.Outcome outcome) {
        boolean madeManifests = build != null && build.makesManifests();
        build = null;
        busy = false;
        lastOutcome = outcome;
        parts.packs().forget(volume);
        if (ofOldBranch && outcome == PackWriter.Outcome.DONE) {
            catalogue.forgetPathless(volume);
        } else if (outcome == PackWriter.Outcome.DONE && !isAnchorStale()) {
            host.monitor()
                    .count(
                            catalogue.unpacked().contains(volume)
                                    ? "volumes_packed"
                                    : catalogue.lacking().contains(volume)
                                            ? "volumes_repaired"
                                            : "volumes_given_manifests",
                            1);
            retryMillis = LEAST_RETRY_MILLIS;
            PackInventory.namesOf(volume).forEach(scrubber::onReplaced);
            catalogue.onPacked(volume, madeManifests);
            sweeper.sweepAround(volume);
        } else {
            host.monitor().count(outcome == PackWriter.Outcome.WRONG ? "alarm.wrong_file" : "packs_given_up", 1);
            host.monitor().warn("a pack could not be written, and will be tried again; the status says why");
            if (outcome != PackWriter.Outcome.NO_ROOM) {
                postponed = postponed.plus(NumberRanges.of(volume));
            }
            retryFromMillis = host.clock().steadyMillis() + retryMillis;
            retryMillis = Math.min(2 * retryMillis, MOST_RETRY_MILLIS);
        }
        review();
    }
}
