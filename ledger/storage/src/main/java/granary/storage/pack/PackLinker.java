package granary.storage.pack;

import granary.protocol.chain.BlockHeader;
import granary.protocol.follow.BlockDescent;
import granary.protocol.follow.BlockDescent.Anchor;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.volume.BackgroundPace.Tally;
import granary.protocol.volume.FileFlaw;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Links the files that this node finds on its disk to the chain that it follows, newest first. A sealed block or the linked pack above
 * names a volume's last block, and each pack's first block names the last of the volume below. Files may be of a branch that a recovery
 * gave up, whatever the database says, since either can be restored without the other. So no link is remembered over a restart.
 */
final class PackLinker {
    /** One task links at most so many volumes to the chain. */
    private static final int VOLUMES_PER_TASK = 256;

    /** A task that links volumes to the chain opens no further one once it has read this much. */
    private static final long BYTES_PER_TASK = 64 << 20;

    /**
     * @param anchor the block from which hashes lead down to the volume, if the node knows one
     * @param givenUp the last block of the volume's files, if they have both blocks that were kept and blocks that were given up
     */
    record Start(Optional<Anchor> anchor, Optional<Anchor> givenUp, PackReader.Findings findings) {}

    private record Checked(long volume, boolean isOfChain, Map<Name, FileFlaw> flaws) {}

    private final Host host;
    private final Packs packs;
    private final VolumeCatalogue catalogue;
    private final PackInventory inventory;
    private final BlockDescent blocks;
    private final Supplier<BlockHeader> sealed;
    private final Runnable linked;

    /** Stands for the check that is under way. The results of any other are dropped. */
    private @Nullable Run run;

    PackLinker(
            VolumeBuild.Parts parts,
            PackInventory inventory,
            BlockDescent blocks,
            Supplier<BlockHeader> sealed,
            Runnable linked) {
        host = parts.host();
        packs = parts.packs();
        catalogue = parts.catalogue();
        this.inventory = inventory;
        this.blocks = blocks;
        this.sealed = sealed;
        this.linked = linked;
    }

    /** Returns the highest volume that waits to be linked and lies under the sealed block, or -1. */
    long nextVolume() {
        return catalogue
                .toLink()
                .below(packs.volumes.closedAt(sealed.get().height()))
                .last();
    }

    /** The builds of a long gap fetch its blocks anyway, so the volumes below it wait for them, unless those builds are postponed. */
    void review(NumberRanges postponed) {
        if (run != null && run.isStale()) {
            blocks.cancel();
            run = null;
        }
        long volume = nextVolume();
        NumberRanges gap = catalogue.toReplace().minus(postponed).minus(NumberRanges.of(0, volume));
        if (run == null && volume >= 0 && gap.size() <= 1) {
            run = new Run(volume);
            run.begin();
        }
    }

    /** Returns a task, which also looks at the volume's own files, since wrong ones must not be replaced. */
    Supplier<Start> startOf(long volume) {
        long above = catalogue.sound().ceiling(volume + 1);
        BlockHeader top = sealed.get();
        return () -> {
            try (PackReader reader = packs.reader()) {
                reader.checkHeads(volume);
                Optional<Anchor> givenUp = Optional.ofNullable(reader.head(volume))
                        .map(PackHead::last)
                        .filter(packs::isGivenUp)
                        .map(last -> new Anchor(last.height(), last.digest()));
                Optional<Anchor> anchor = above < Long.MAX_VALUE
                        ? Optional.ofNullable(reader.head(above)).map(head -> Anchor.parentOf(head.first()))
                        : Optional.of(new Anchor(top.height(), top.digest()));
                return new Start(
                        anchor.filter(found -> found.height() >= packs.volumes.lastHeight(volume)),
                        givenUp,
                        reader.findings());
            }
        };
    }

    private final class Run {
        private final long highest;
        private final int reopenings = catalogue.reopenings();

        Run(long highest) {
            this.highest = highest;
        }

        boolean isStale() {
            return reopenings != catalogue.reopenings();
        }

        void begin() {
            host.workers().runInBackground(startOf(highest), start -> {
                if (!isStale()) {
                    catalogue.report(start.findings());
                    start.anchor().ifPresentOrElse(this::descend, () -> run = null);
                }
            });
        }

        private void descend(Anchor anchor) {
            long lastHeight = packs.volumes.lastHeight(highest);
            if (anchor.height() > lastHeight) {
                blocks.fetch(
                        anchor,
                        lastHeight + 1,
                        some -> descend(Anchor.parentOf(some.getFirst().header())));
                return;
            }
            NumberRanges waiting = catalogue.toLink();
            NumberRanges unread = packs.spare();
            host.workers().runInBackground(() -> check(anchor, waiting, unread), this::onChecked);
        }

        /** Runs as a task. Files that the scrubber has not covered are read whole, since the database's copies may go once they count. */
        private List<Checked> check(Anchor last, NumberRanges waiting, NumberRanges unread) {
            var checked = new ArrayList<Checked>();
            var read = new Tally();
            try (PackReader reader = packs.reader()) {
                Optional<Anchor> next = Optional.of(last);
                for (long volume = highest;
                        next.isPresent()
                                && waiting.contains(volume)
                                && checked.size() < VOLUMES_PER_TASK
                                && read.bytes() < BYTES_PER_TASK;
                        volume--) {
                    next = reader.headEndingOn(volume, next.get().digest()).map(head -> Anchor.parentOf(head.first()));
                    checked.add(new Checked(
                            volume,
                            next.isPresent(),
                            next.isPresent() && unread.contains(volume) ? flawsOf(volume, read) : Map.of()));
                }
            }
            return checked;
        }

        private Map<Name, FileFlaw> flawsOf(long volume, Tally read) {
            var flaws = new TreeMap<Name, FileFlaw>();
            for (Name name : PackInventory.namesOf(volume)) {
                inventory.flawOf(packs.files, name, Long.MAX_VALUE, read).ifPresent(flaw -> flaws.put(name, flaw));
            }
            return flaws;
        }

        private void onChecked(List<Checked> checked) {
            if (isStale()) {
                return;
            }
            for (Checked one : checked) {
                if (one.isOfChain()) {
                    catalogue.onLinked(one.volume());
                    one.flaws().forEach(catalogue::report);
                } else {
                    catalogue.onUnfit(one.volume());
                }
            }
            run = null;
            linked.run();
        }
    }
}
